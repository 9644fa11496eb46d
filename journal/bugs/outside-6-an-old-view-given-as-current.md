# outside-6: an old view given as current

**How it showed.** For 4 to 7 s after it was cut off or paused, and for 24 s beside one liar, a node called a locked turbine
free and a released one safe to board, though another node had answered `final` before the read was sent. The review of d77cf73 found it.

**Cause.** `live` means that the order is proven no older than 25 s, and reads asked no more than that.

**Fix.** A plain read of lockouts, of one turbine or for a permit notes when it arrived, and waits until a final head has below it
an event or a marker that this node made later (`node/src/freshness.rs`). Reads that wait together share the proof. After 25 s, or
once the node is not live, the answer is 503 `not_current`.

Why that is enough: a node decides a head only when it holds the events that the head orders, so nobody decided this one before the
read arrived. Every node decides winners in one order, across epochs too, so nobody had decided anything after it either. The argument
uses no clock but this node's own, and only for which came first. A member of weight 0 has its neighbours carry a marker, which
nobody can guess. A head of an epoch that the node knows to be closed counts for nothing, as before.

An idle fleet makes a round in three seconds, so a waiting read puts a marker in the node's next event, which makes the fleet hurry.

**Tests.** `a_node_that_was_just_cut_off_calls_no_turbine_free_or_safe_to_board` on real processes, and the cases `cut_reads`,
`cut_reads_geo` and `pause_reads`. The simulator's audit now holds every node's proof, in every run, against the moment at which any
node first had the next entry. `a_read_shows_all_that_was_final_anywhere_under_drawn_faults` adds readers.

**Cost.** A read took a millisecond, and now takes about one finality. Simulated, in an idle fleet, as the median and the worst of seven
(`a_read_wakes_an_idle_fleet_whether_or_not_its_node_votes` prints them):

| Fleet | At a voter | At a member of weight 0 |
|---|---|---|
| 7 on a LAN | 1.1 s, 1.3 s | 1.3 s, 1.8 s |
| 7 on geostationary links | 2.5 s, 3.3 s | 2.5 s, 3.2 s |
| 24 on geostationary links | 3.2 s, 4.3 s | 3.2 s, 4.6 s |

A client that polls with plain reads keeps the whole fleet at its busy pace, and makes up to two of its node's bodies a second one of a
kind. Screens should poll with `?stale=true`, as the console and the bridges do. No format changes.
