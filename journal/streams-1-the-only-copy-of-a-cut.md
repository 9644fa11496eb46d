# streams-1: when a cut ended, a node deleted the only copy of what it had recorded in it

**How it showed.** Of 408 readings that were saved in a cut, 330 were in any node's history a second after the link came
back.

**Cause.** History counted as shared once one neighbour claimed the state that it led to. After a cut or in a burst,
neighbours take that state without the updates. And one liar's claim was as good.

**Fix.** A claim of state no longer counts for anything. Each closed segment's own records are sent whole to keepers
(`observed/src/replica/copies.rs`), which flush them and say so, and which read them where the author has a gap
(`disk/segments/copies.rs`). The author draws its keepers, and needs over a third of the weight or four members. **Still
open:** in a fleet of over twelve, four liars that are all drawn, or that are the only neighbours to answer, can make it
delete the only copy when a limit is reached. No disk can be proven, so closing that takes a third of the fleet: 161
copies of every segment at 480, most of them over several hops.

**Tests.** The cases `history_of_a_cut_on_a_small_disk` and `history_of_a_cut_past_own_mb`, and
`a_segment_counts_as_shared_only_once_more_have_flushed_it_than_can_lie`, which replaces the test of the old rule.
`four_liars_can_not_make_a_segment_count_as_shared_in_a_large_fleet` shows what is open.

**Cost.** Two new messages. A node sends its own history up to four more times, in the lowest class, each segment with
the node's own state at its head. It keeps up to `own_mb` of others' copies. A short disk now takes telemetry no faster
than its history is copied, which was 1.3 MB a second between real processes on a busy machine. A segment whose own part
is over 64 MB is never shared, so it and all later ones stay.
