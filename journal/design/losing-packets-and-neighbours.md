# Losing packets, and losing a third of the fleet

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

## The problem

An event can be checked only when all its parents are here. A node gets about 60 packets of events in a
round, so at 0.5% loss a quarter of the nodes lose something every round, and can check nothing of the
next round until it is repaired. With 150 cut off it is worse: a round needs 321 of 330, so it waits
for nearly the unluckiest node.

All figures are simulated, at 480 nodes on geo with decisions alone, unless stated.

## Datagrams, relayed before they are checked

On a stream, a lost packet holds up all that follows on that link for a round trip. So events go as
datagrams, and a node passes on what its feed sends *before* checking it. A forgery then costs no more
than silence would. We chose this by arithmetic, and [built streams later](three-designs-that-lost.md).

A lost event is asked for when a neighbour's next event cites it. That neighbour surely holds it, and
the answer comes just before it is needed.

**What went wrong.** We also asked blindly for late events, to be quicker. Many of those had not been
signed yet, and the open request then held back the sure one. A tenth of the nodes were 400 ms late in
every round. Asking blindly only while a round lacks a quorum (commit 55edb42, with a shorter grace)
took rounds from 1.56 s to 1.21 s.

## Sending twice, when few are to spare

| 330 of 480, 70 s from the cut | Round s | p50 s | p99 s | kbit/s |
|---|---|---|---|---|
| Each event once (`measure --echo-margin 0`) | 1.79 | 6.40 | 10.01 | 279 |
| Each event twice, a tick apart | 1.37 | 5.17 | 8.76 | 503 |

A node sends twice while under 5% of the weight is to spare. The dark members' share of the budget
pays for most of it. We chose this over a second feed because the second-best route is usually a hop
longer, and over parity packets because a link carries only three or four packets of events a round,
most of them small. We [built the second feed later](three-designs-that-lost.md). Past 650 members the
second copy [does harm](a-return-at-a-thousand.md), and is not sent.

## The moment of the cut, and the return

Over half of the pushed events vanish with the dead feeds. In the first version that round took 4 s.
When the 150 came back, the first run on real processes had a p99 of 40 s.

The collapse had one main cause. Returning nodes signed each old round as they fetched it, and cited
each other. When that chain reached the present, the 330 had to fetch it, one round for each round
trip. Now a late member skips to the frontier, one that is catching up does not sign, and a missing
author's whole chain is asked for at once.

We then built eight more remedies and switched six of them off in turn. Each cell is the slowest proposal, in
seconds, for two seeds:

| | Made just before the cut | In the cut | While they rejoin |
|---|---|---|---|
| None of them | 10.6, 8.8 | 8.0, 9.4 | 11.8, 8.8 |
| All | 9.8, 7.9 | 6.4, 7.8 | 6.3, 7.3 |
| All but rerouting at once when three neighbours fall silent together | 10.5, 9.7 | 7.2, 8.2 | 7.4, 7.1 |
| All but keeping a want open until the event comes | 9.3, 8.4 | 6.7, 8.2 | 6.6, 8.4 |
| All but barring returning nodes from relaying until they are current | 9.8, 7.9 | 6.4, 7.8 | 7.8, 11.5 |
| All but asking sooner and of more neighbours (two remedies) | 9.9, 7.9 | 6.6, 7.7 | 6.8, 6.5 |
| All but holding back a returning member's late events | 9.8, 7.9 | 6.4, 7.8 | 6.3, 6.7 |

We kept the first three. The remedies in the last two rows were never committed: we had been confident
of them, and they did nothing. Two small rules about when to send twice stayed in without
a trial of their own. Rerouting at once had been tried alone and taken out (commits 1767c0c and
58a4f21) for want of a clear gain, and two seeds are thin evidence for putting it back.

## What is left

The cut still costs the proposals in flight about 3 s: a second to notice, a round trip to reroute, and
often a close election. This is what sets the p99 of the benchmark. [Mending the torn round](mending-the-torn-round.md)
later won part of it back.

## On real processes, with telemetry

The simulator's fleet carried no telemetry, and real processes did worse on the return: catching up on
observed state filled the uplinks. The send budget was 88% of the link, and what it does not see took
the rest. These are 480 real processes on seven machines, cut for 60 s, then 60 s of rejoining:

| | Runs | p99 to final, s | Last node live, s | p99 age of an update, s |
|---|---|---|---|---|
| Budget at 88% | 1 | 8.8 | 55 | 27 |
| The same, and returning nodes put observed state last | 1 | 8.1 | 56 | 32 |
| Budget at 72% | 1 | 7.8 | 26 | 49 |
| Both | 4 | 6.6-7.2 | 29-33 | 44-60 |
| Both, and vessels at 55%, or room for 40 links, or the two | 6 | 6.5-7.0 | 27-31 | 52-57 |

We took both. It is a real trade: a returning fleet's telemetry takes twice as long to be fresh, so
that its decisions are quicker. The loser is every commit before the one that added this table. In
these trials a returning node fetched observed state at 3% of its link; we shipped the 15% that a
lagging node already had, so that a vessel with brief links still makes headway.

We had blamed the vessels' thin uplinks, and then the cap on links. Neither mattered.

[Patches](send-only-the-keys-that-changed.md) later won back part of the telemetry's loss, at the same budget.
