# Three days dark

## The problem

150 of 480 nodes are cut off for 72 hours, and then all return at once. Our longest test of a cut was a few
minutes. That tests neither a long chain of rosters, nor a gap of 864,000 entries, nor a backlog, nor a leak.

## Getting three days in a minute

- *Run the fleet for three days.* Nobody would ever run it again.
- *Simulate, and copy the disks out.* Seven nodes take half an hour. At 480 the simulator is slower than life.
- *Write what the three days would have left.* We built this: `past` in [the lab](../docs/lab.md#an-aged-fleet).

All of it is signed with the members' keys, judged by the real ledger and stored by the real code. Only the
voting is left out. A log that starts at an ordinary checkpoint needs the rounds around it, so each side's ends
at a change of roster, where a DAG starts afresh anyway. The past is a function of the fleet's folder, so each
machine can write its own share. Signing 876,000 decisions and 5.2 million batches, and filling 32 folders,
took 53 s on a 32-core machine, and 287 s when it was overloaded.

The past is kinder than life in one way: its dark nodes signed 5 million batches of five updates, and 150 real
ones at full load would sign 40 million of ten.

## The return

Real processes on `geo` under full load, just after 071d22e: `three-days-dark.toml --nodes 32`. Ten nodes are dark, and
one of those is destroyed before the heal. The run was valid, and every promise held. **These figures are not
from 480 nodes**, where certificates and rounds are many times larger.

| | Goal | Measured |
|---|---|---|
| Every returning node live, at the fleet's order | 120 s | 10 s |
| p99 to final among the rest, during the return | 10 s | 6.2 s |
| The backlog of 400 ordered once each, the destroyed node's too | | 26 s |
| Every node holds every author's observed state | 5 min | 82 s |
| The whole order is local | 1 h | 40 min, forecast from the first 5 |
| A restarted node answers status | 5 s | 1.4 s |

An earlier run on the overloaded machine took 10 s to answer status. Start-up is nearly all the replay of the open
observed log: 0.8 s of CPU for a full one.

At full size, on several machines, one run each. The second was valid, lasted 24 minutes, and had a vessel on a brief
link and one on a thin link as well. **It broke one promise**: the thin vessel's, below.

| 480 nodes, 149 returning | Goal | 8acb267 | 01ad8e5 |
|---|---|---|---|
| Every returning node on a steady link live | 120 s | 30 s | 32 s |
| p99 to final in the next two minutes, at the proposer | 10 s | 9.6 s | 7.1 s |
| at other nodes, the returned included | | **18.8 s** | 7.0 s |
| among those who stayed (their slowest of all) | 10 s | | 6.7 s (8.2 s) |
| The backlog of 6,000 ordered once each | | 121 s | 112 s |
| Every node on a steady link holds every author's observed state | 5 min | 210 s | 117 s |
| The whole order is local | 1 h | **72 min**, forecast | 21 min, measured |
| A restarted node answers status | 5 s | 3.2 s | 3.3 s |
| Traffic in those two minutes, mean / busiest | 1.2 / 1.7 Mbit/s | **1.21** / 1.54 | 1.18 / 1.45 |
| The vessel with 20 s of link a minute is live | | | 77 s, in its second turn |
| and holds every author's observed state | 5 min | | **343 s**, once its link stayed up |
| The vessel on 128 kbit/s shows each entry | 60 s | | **86 s** during the backlog, and within 24 s after it |
| and holds every author's observed state | 5 min | | **22 min** |
| All digests agree, after writes stop | | 8 s | 233 s |

The traffic has no slack. Taken 28 s at a time, the mean was 1.21 to 1.25 Mbit/s for the first 84 s, and twice a downlink
carried over 1.8. The p99 age of an update was over 60 s during the return, and 5.2 s after it. What changed between the
two is in [the cost of a return](coming-back-without-a-stir.md) and [the gap in the order](filling-the-gap-in-the-order.md#within-the-hour),
though rounds and telemetry were reworked in between as well.

## The backlog did crowd out fresh proposals

We had thought it could not, since a candidate loads fresh proposals first. `backlog.toml --nodes 48`, in which 15
nodes return with 1,000 each, showed otherwise. Room in the event was never the trouble. An event only *mentions*
a proposal, trusting that gossip has put it in every pool, and the backlog was in few. So each such event had to
be fetched again, whole, hop by hop, and whoever cited it held up the next round.

Now a proposal that has been held for 20 s is *backlog*. It travels whole, its authors share about 96 places a
round ([now 80](following-by-certificates.md#a-backlog-is-nearly-all-that-the-link-can-carry)), and it is offered two ids at a time. Carriers add four of anyone's, drawn by lot, for authors that are gone.

| Real processes, same seed | Fresh p50 / p99 | Backlog done | kbit/s out | Dropped at downlinks |
|---|---|---|---|---|
| Mentioned, as much as fits (d80b2c1); invalid, the lab lagged 0.2 s | 15.3 / 21.6 s | 181 s | 1,375 | 14,027 |
| Whole, a little at a time (e88cd3d) | 4.0 / 7.2 s | 207 s | 861 | 0 |

The price is that a backlog drains at about 70 a second. The most that 150 nodes can hold would take over half an hour.

That is not enough for a *young* backlog. Simulated at 480, with 6,000 proposals made 30 to 50 s before the heal
(`measure --cut 150 --seconds 50 --backlog 40`), the p99 during the return was 22 s, against 6.6 s with none.
Each node counts the 20 s from when it got the proposal, so one that is still spreading stays fresh for ever.
Now one that is asked for is also sent as backlog if its own date is 20 s old, and that simulates at 6.7 s. A wrong
clock can only slow a proposal that the push had already missed. On 96 real processes (`young-backlog.toml`, about 700
proposals) the rule made no difference: a p99 of 5.0 s with it and 4.6 s without. So that shows only that it does no harm.

## Poor links

`brief-links.toml --nodes 24`, real processes: a vessel that had been dark for 72 hours, and got 20 s of link in
each minute, was live 7 s into its first turn, and its backlog was final after 11 s. But its own observed state
did not reach the fleet in five turns, and took 160 s more on an unbroken link. In so small a fleet it has over
6,000 keys, and we suspect that all its neighbours fetch them through its uplink at once.

Since observed state gained [patches and deputies](send-only-the-keys-that-changed.md), that vessel's state reaches the fleet in its second turn: after 81 s,
in a run of 28 nodes with a shorter past. **The other way is still open.** It was live within 12 s of its first turn
and fetched 24,000 entries in three, but it held every author's state only once its link stayed up. A turn brings about
1 MB, and under full load most of the fleet's keys change in a minute. We tried finishing each author before beginning the
next, the longest unasked first. That gave 329 s against 330 s, and 347 s against 349 s at 104 nodes, so we never committed it.

`thin-links.toml --nodes 104` found a real fault. Two vessels on 128 kbit/s followed the order, but after six
minutes held no observed state of any other member. The answers to their own probes used up all the room for
fetching. We gave probes an eighth of it, and still almost nothing came: 103 authors took turns, 2 kB at a time,
so none was whole before its pages changed or the offer lapsed. A narrow link now finishes four authors at a time.
In the next run, of 90 s, the two showed each entry 14.0 s after the fleet at the median and 19.8 s at worst, and knew
their own verdicts within 19.0 s. Their observed state matched the fleet's 11 minutes after writes stopped.

## All 72 hours

Simulated, before the changes above: `cargo run --release -p tidewatch-lab --example absence`. Seven nodes, two
of them cut off, make 862,189 decisions and 12 changes of roster. Each reports ten readings a second. Nodes tick
every 100 ms and not 20. Observed history is in real files, with retention cut to one day, and two for a node's own.

![Memory and disk over 72 hours](../docs/absence.svg)

Memory stayed between 0.3 and 0.5 MB, which is the node's own heap without transport, API or SQLite. The decision
log stayed under 0.6 MB, and observed history levelled off once retention took hold. Only the order grows, by 167
bytes a decision. We expected to find a leak, and found none.

The two were live 11 s after the heal, and their backlogs of 228 and 247 were judged after 13 s. They held the whole
order after 76 minutes, **which missed the hour**. A node had one question out to each neighbour, and five
neighbours at 32 entries a round trip gave no more. [That has changed](filling-the-gap-in-the-order.md#within-the-hour), and we
have not simulated the 72 hours again.

## A limit that we raised

When the thin vessel joined `three-days-dark.toml`, it did not agree with the fleet within the 180 s allowed for
settling, and we raised that to 900 s. The full-size run took 233 s, so it would have failed the old limit too.
