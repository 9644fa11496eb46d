# Three days dark

## The problem

150 of 480 nodes are cut off for 72 hours, and then all return at once. Our longest test of a cut was a few
minutes. That tests neither a long chain of rosters, nor a gap of 864,000 entries, nor a backlog, nor a leak.

## Getting three days in a minute

- *Run the fleet for three days.* Nobody would ever run it again.
- *Simulate, and copy the disks out.* Seven nodes take half an hour. At 480 the simulator is slower than life.
- *Write what the three days would have left.* We built this: `past` in [the lab](../../docs/contributing/lab.md#an-aged-fleet).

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

At full size, on several machines, one run each. The last three were valid, lasted 24 to 27 minutes, and had a vessel on a brief
link and one on a thin link as well. The one at 01ad8e5 **broke a promise**: the thin vessel's minute. The last two broke none,
but only the very last was checked for its traffic.

| 480 nodes, 149 returning | Goal | 8acb267 | 01ad8e5 | 2fba273 | 6d2f0a7 |
|---|---|---|---|---|---|
| Every returning node on a steady link live | 120 s | 30 s | 32 s | 25 s | 26 s |
| p99 to final in the next two minutes, at the proposer | 10 s | 9.6 s | 7.1 s | 6.4 s | 5.9 s |
| at other nodes, the returned included | | **18.8 s** | 7.0 s | 6.3 s | 8.8 s, at the last |
| among those who stayed (their slowest of all) | 10 s | | 6.7 s (8.2 s) | 5.8 s (6.8 s) | 5.9 s (6.4 s) |
| The backlog of 6,000 ordered once each | | 121 s | 112 s | 133 s | 181 s |
| Every node on a steady link holds every author's observed state | 5 min | 210 s | 117 s | 68 s | 103 s |
| The whole order is local | 1 h | **72 min**, forecast | 21 min | 19 min | 19 min |
| A restarted node answers status | 5 s | 3.2 s | 3.3 s | 3.9 s | 3.3 s |
| Traffic out in those two minutes, mean / busiest | 1.2 / 1.7 Mbit/s | **1.21** / 1.54 | 1.18 / 1.45 | 1.13 / 1.43 | 1.07 / 1.39 |
| and in the worst half minute, either way | 1.2 / 1.7 Mbit/s | | | **1.25 / 1.81** | 1.10 / 1.47 |
| Memory at its peak, mean / most | 80 MB | | **91** / 99 | 70 / 79 | 72 / **82** |
| CPU in those two minutes | 0.05 | | **0.053** | **0.069** | **0.055** |
| The vessel with 20 s of link a minute is live | | | 77 s | 18 s | 77 s |
| and holds every author's observed state | 5 min | | **343 s** | 195 s, in its fourth turn | 194 s, in its fourth turn |
| The vessel on 128 kbit/s shows each entry | 60 s | | **86 s** | 35 s | 34 s |
| and knows its own verdicts | 60 s | | it made none | 33 s, of 106 | 39 s |
| and holds every author's observed state | 5 min | | **22 min** | 171 s | 171 s |
| All digests agree, after writes stop | 180 s | 8 s | **233 s** | 69 s | 68 s |

What changed is in [the cost of a return](coming-back-without-a-stir.md), [the gap in the order](filling-the-gap-in-the-order.md#within-the-hour),
[following](following-by-certificates.md) and [whose turn it is](whose-turn-it-is.md), though rounds and telemetry were
reworked in between as well. A run at 5cdd234, with the full past and its last phase cut short, also broke nothing. In it the
brief vessel was live only in its second turn, and one node peaked at 82 MB.

The last run's figures need these beside them:

- **The p99 age of an update was 45 s during the return**, and 5 s after it. It was 30 s at 2fba273. That is the price of
  [keeping to the budget in every half minute](a-ceiling-on-the-downlink.md).
- **The CPU is a tenth over its limit** in the return, and at it afterwards. The busiest node took 0.082.
- The brief vessel was live only in its second turn. In its first, the rest are catching up through the same neighbours.
- On several machines the lab counts a restart from 2 s before it was planned, so the true wait is shorter.
- *Holding every author's state* means all that was written in the three days. On the two poor links what is written
  since is up to one pass old, which is two or three minutes.
- The brief vessel's link stays up after five minutes, and it fetched nearly all its history after that, by 22 minutes.

We also read one returning node's status throughout, on 25 real processes at 6d2f0a7. With 87 s of history to go it foretold
70, and came closer as it went. For observed state it said 10 s at most when over 50 remained: it goes by what an author
has lately cost, and in so small a fleet a few large authors come last.

## The backlog did crowd out fresh proposals

We had thought it could not, since a candidate loads fresh proposals first. `backlog.toml --nodes 48`, in which 15
nodes return with 1,000 each, showed otherwise. Room in the event was never the trouble. An event only *mentions*
a proposal, trusting that gossip has put it in every pool, and the backlog was in few. So each such event had to
be fetched again, whole, hop by hop, and whoever cited it held up the next round.

Now a proposal that has been held for 20 s is *backlog*. It travels whole, its authors share about 96 places a
round ([then 80](following-by-certificates.md#a-backlog-is-nearly-all-that-the-link-can-carry), [now 48](a-ceiling-on-the-downlink.md)), and it is offered two ids at a time. Carriers add four of anyone's, drawn by lot, for authors that are gone.

| Real processes, same seed | Fresh p50 / p99 | Backlog done | kbit/s out | Dropped at downlinks |
|---|---|---|---|---|
| Mentioned, as much as fits (d80b2c1); invalid, the lab lagged 0.2 s | 15.3 / 21.6 s | 181 s | 1,375 | 14,027 |
| Whole, a little at a time (e88cd3d) | 4.0 / 7.2 s | 207 s | 861 | 0 |

The price is that a backlog drained at about 70 a second, and now does at 40. The most that 150 nodes can hold would take an hour.
At 6d2f0a7 the same scenario took 303 s, with fresh proposals at 3.0 / 4.3 s.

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
in a run of 28 nodes with a shorter past. The other way stayed open. It was live within 12 s of its first turn
and fetched 24,000 entries in three, but it held every author's state only once its link stayed up. A turn brings about
1 MB, and under full load most of the fleet's keys change in a minute. We tried finishing each author before beginning the
next, the longest unasked first. That gave 329 s against 330 s, and 347 s against 349 s at 104 nodes, so we never committed it.
[It is now closed at 480, but not in so small a fleet](whose-turn-it-is.md).

`thin-links.toml --nodes 104` found a real fault. Two vessels on 128 kbit/s followed the order, but after six
minutes held no observed state of any other member. The answers to their own probes used up all the room for
fetching. We gave probes an eighth of it, and still almost nothing came: 103 authors took turns, 2 kB at a time,
so none was whole before its pages changed or the offer lapsed. A narrow link now finishes four authors at a time.
In the next run, of 90 s, the two showed each entry 14.0 s after the fleet at the median and 19.8 s at worst, and knew
their own verdicts within 19.0 s. Their observed state matched the fleet's 11 minutes after writes stopped. At 95710ee, after
240 s of load, that took 25 s.

## All 72 hours

Simulated at 6d2f0a7: `cargo run --release -p tidewatch-lab --example absence`. Seven nodes, two
of them cut off, make 862,711 decisions and 12 changes of roster. Each reports ten readings a second. Nodes tick
every 100 ms and not 40. Observed history is in real files, with retention cut to one day, and two for a node's own.

![Memory and disk over 72 hours](absence.svg)

Memory stayed between 0.4 and 0.6 MB, which is the node's own heap without transport, API or SQLite. The decision
log stayed under 0.6 MB, and observed history levelled off once retention took hold. Only the order grows, by 167
bytes a decision. We expected to find a leak, and found none.

The two were live 8 s after the heal, and their backlogs of 249 and 240 were judged after 18 s. They held the whole
order after 23 minutes. Our first such run took 76, which missed the hour, since a node had only one question out to each
neighbour. [That has changed](filling-the-gap-in-the-order.md#within-the-hour).

## Two things that the large run does not show

Both are one run on real processes.

- **Returning nodes serve each other.** In `returners-serve.toml`, three of 30 nodes come back and can reach only six that returned 25 s before them.
  They went from position 29 to those six's 324 within 5 s.
- **Retention bounds the disk.** Six nodes took 40,000 updates a second, with history held to 20 MB and their own to 10. Every 40 s, the mean folder
  was 15, 31, 43, 43, 48, 48 and 47 MB.

## What is still short

- The hour for the whole order was measured on the 148 ordinary links and the brief one. It was not measured on the 128 kbit/s link, which
  is unlikely to meet it: the others took 19 minutes on links fifteen times as wide.
- Status's estimate for observed state is far too hopeful. Among 25 real nodes it said 10 s at most, with over 50 to go.
- That old traffic does not make a node live is tested only in one process.

## A limit that we raised

When the thin vessel joined `three-days-dark.toml`, it did not agree with the fleet within the 180 s allowed for
settling, and we raised that to 900 s. The full-size run took 233 s, so it would have failed the old limit too.
That was the wrong thing to do: the limit had found a real fault, and we blamed the link. It is 180 s again, the
node is mended, and the same run takes 69 s.
