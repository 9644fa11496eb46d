# How long to wait, and for how many

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

## The problem

A decision takes about four rounds, so the length of a round is nearly everything. The first version
took 1.54 s a round at 480 nodes, and its p50 was 6.1 s on real processes.

We logged when each event was signed, when it arrived, and when it entered the DAG. Members sign within
about 100 ms of each other with no help from clocks, because all see a quorum at about the same time.
Events then arrive in three waves: 5% after one hop, 63% by 0.78 s after two, and the rest by 1.17 s.
So a round need not be longer than 1.2 s, and cannot be much shorter.

All figures below are simulated: 480 nodes on geo, decisions alone, 40 s and one seed unless stated.

## The grace

After a quorum, a member waits for the rest. The wait is a share of the time that its quorums have
lately taken, so one setting fits leo, geo and geo2.

| Grace | Round s | p50 s | p99 s | kbit/s |
|---|---|---|---|---|
| 0.15 of the transit | 1.14 | 4.76 | 7.66 | 545 |
| 0.3, or until 80% of the spare weight has come | 1.18 | 4.64 | 6.45 | 435 |
| **0.3, or until 90% has** | 1.21 | 4.68 | 5.53 | 407 |
| 0.3, or until all has | 1.21 | 4.85 | 5.59 | 425 |
| 0.5, or until all has (22 s, ending in a cut) | 1.38 | 5.36 | | 356 |

With no grace at all, an earlier version had rounds of 1.09 s and a p50 of 10.6 s.

We expected a short grace to spoil elections. We did not expect it to cost *bytes*. An event says whom
it leaves out, at a byte each, up to a 60-byte bitmap. Citing 380 of 480 nearly doubles its size.

## The degree

| Neighbours | Round s | p50 s | p99 s | kbit/s | Packets/s |
|---|---|---|---|---|---|
| 20 | 1.25 | 4.97 | 6.15 | 362 | 132 |
| **24** | 1.21 | 4.68 | 5.53 | 407 | 164 |
| 28 | 1.18 | 4.47 | 5.36 | 464 | 189 |
| 32 | 1.18 | 4.58 | 7.11 | 483 | 222 |
| 24, over 200 s | 1.20 | 4.70 | 5.58 | 396 | 147 |
| 28, over 200 s | 1.18 | 4.53 | 5.44 | 440 | 163 |

We guessed that 32 or 40 neighbours would bring rounds of two hops. They bring a *quorum* in two hops,
but a round that ends there leaves out a tenth of the fleet, and pays for it in citations and close
elections. 28 is 0.15 s better than 24 for 11% more bytes and packets. CPU follows packets and is our
scarcest budget, so we kept 24.

A designed graph of diameter two would allow rounds of about 0.85 s at this degree. We did not build
it: vessels cannot link to each other, a third of its paths break in a cut, and signatures at that pace
would need 40% more CPU. [We were wrong](two-hops-by-design.md), and built it later. The end of the grace
and the least round time [have changed since](using-the-slack.md) as well.

## Sharing packets

An event waits up to a tenth of the round trip for others that are going the same way.

| Wait | Round s | p99 s | Packets/s |
|---|---|---|---|
| 30 ms | 1.18 | 5.47 | 185 |
| **60 ms** | 1.21 | 5.53 | 164 |
| 100 ms | 1.25 | 5.71 | 165 |

## The least round time

A round may take 19% of the link's down rate, and at most 900 kbit/s. At 480 on geo that allows 0.98 s,
so the network sets the pace. At 1,000 it means 1.85 s, and on leo 0.41 s.
