# Likely heads carry the proposals

Most proposals now take a shorter way, as [bids](bids.md). The rest still go like this.

## The problem

If a proposal rides in its author's event, it waits for that event, then a round for a head to cite
it, then three rounds for the head's election. And a head cites about 465 events of 480, so 3% of
proposals wait one round more. That is enough to set the p99.

## What we tried

Simulated, 480 nodes on geo, 200 decisions a minute for 40 s, one seed.

| Who carries a proposal | p50 s | p99 s | worst s | kbit/s |
|---|---|---|---|---|
| Its author, in its next event | 5.41 | 7.26 | 10.03 | 397 |
| The two best-ranked candidates of the round | 4.68 | 5.53 | 5.79 | 407 |

The first is `measure --carriers 0` in commit afb0b25.

## What we chose

The second. A proposal is pushed to every node at once, which the fleet wants anyway so that conflicts
are refused early. The ranking is public, so the two best-ranked members that were heard in the last
round put all the proposals that they know into their events. Nobody sends to them or waits for them.
If they are dark or lying, the author carries its own proposal after 3 s, and any head orders that.

Carried whole, ten times the usual load would make a candidate's event 4 kB, to be sent to 24
neighbours: 400 ms of a platform's link and 1.6 s of a vessel's. So on the wire an event only
*mentions* a proposal, in about 13 bytes, and the receiver takes it from its pool. The signature still
covers the whole proposal.

## Getting the candidate to everyone

An election is quick if a quorum cites the candidate, and two rounds slower if it is close. With 330
present, that means 97% of them. So likely heads never wait to share a packet, and are sent twice.

That does nothing if the feed itself dies. We cut 150 off at nine different moments within a round
(simulated) and took the slowest proposal made before the cut:

| Spare copies, to neighbours that did not subscribe | Mean of the nine, s | Worst, s | Runs with a late head well before the cut | kbit/s |
|---|---|---|---|---|
| None | 8.8 | 10.6 | 6 | 477 |
| To one in three | 8.3 | 9.3 | 1 | 493 |
| To one in two | 8.4 | 11.1 | 2 | 502 |

We send to one in three. The gain at the cut is within the noise of nine runs; the gain in late heads
is the better reason.

## A wrong guess

About 2% of members sign 300 ms or more after the rest, and we were sure that late candidates caused
the close elections. So we had a late candidate sit its round out (commit a456c37). Over 200 s it gave
2 late heads in 189 rounds against 2 in 188, and with 150 cut off the two runs were identical. We took
it out.
