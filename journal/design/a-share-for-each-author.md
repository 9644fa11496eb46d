# A share for each author

## The problem

With 39 of 120 real nodes each sending 50 proposals a second, the fleet all but stopped. We ran it
again to its end: p99 to final was over 317 s, 54 proposals were never ordered, and five minutes
after the flooders were killed the 81 honest nodes still stood in one round. We had believed that the
simulator could not show it. We had only tried 20 of 61 with liars that never restart or stop. At 39 of
120, rounds took 3 to 10 s there too.

There were two causes.

**The flood was let in by halves.** Each author had a pace, and what went beyond shared one more, so each
node took a different part. A candidate then *mentioned* 160 proposals that its neighbours lacked,
and all of them asked for the event whole: 21 kB to each of 24, which is 2 s of a platform's link and 8 s
of a vessel's. Answers came late, so they were asked for again. Events took 500 to 700 kbit/s, where
they take about 100 with the same members silent.

**The last stall was no flood at all.** Of the 81, one vessel had a quorum of round 32 and the other 80 had
not. The swarm found a stall of that shape on the same day: what only a vessel holds was never asked
of it (5d0dc4e). We did not prove that it was the same one, but no stall has lasted since.

## What we tried

Real processes, 39 of 120 on geo, one run each, on a busy machine. The first two steps were not
committed apart.

| Step, each on top of the last | Time to final, s | |
|---|---|---|
| As it was | p50 27, p99 over 317 | |
| One rate, split evenly among the authors that use it. What is *sent* counts, so a flooder gets nothing rather than a trickle. An author of two proposals under one origin forfeits. | p50 18, p99 57 | |
| An event holds no more than its author could send whole in half a second | p50 12 to 24 in each 10 s | Stopped; no report |
| Candidates carry nothing fresh for an author with more than seven pending | p50 5 to 6 in each 10 s | Stopped; no report |
| A second instead of half, for the sake of honest bursts. Pools hold 128 fresh proposals of an author at most, and drop a flood once it is 20 s old (c622292). | p50 7.4, p99 12.0 | |
| A rival is shown to others (ad8f461) | p50 4.4, p99 8.9 | |

**We were sure that the meter would be enough.** It is fair, and it stopped 17 flooders of 20. The other
three were vessels, whose links dropped most of their flood, so that they stayed *within* their share and
reached only a few neighbours. By accident they were the cleverer attack: a proposal that has half
spread makes a candidate's event late, the event is not cited, and the next candidate carries the
same proposal again. Fairness bounds the bytes. It takes the other rules to keep them out of the events
that honest proposals ride in.

## What we chose

Spreading a proposal and carrying it for its author are courtesies, and a flooder loses both
(`node/src/pool/shares.rs`, `voter.rs`). What no member can lose is the room in its own events, so an honest
author with a burst carries it itself, a round later than a candidate would have. That room is then the
whole of what a flooder can count on, so we cut a high-ranked event from 32 kB to 8, and wrote
`payload-flood` to fill it.

We did not build fetching only the missing proposals. With rivals, half of them are missing.

## A test that was wrong about the code

The first regression test said that 4 flooders of 13 get under 500 proposals into the order in 40 s. It
passed on its one seed by luck. When another change moved the dice, a pool grew without pause: with
three flooders forfeit, the fourth had the whole rate to itself. The limit of 128 fixed the pool.

It did not make the claim true: over eight seeds the order took 50 to 1,412. **We first weakened the test**
to allow the shared rate (c622292), and a review rightly sent that back. The cause was that only half of
the fleet ever found a flooder out: those that held the proposal which an event carried never saw
its rival. Now a node that finds a rival shows it to eight neighbours (ad8f461). The first test is back as it was,
and passes, and the eight seeds order 44 to 218.

That stops this flooder. One that signs no rivals may still use what the honest leave of the shared rate,
and any member may fill its own events. No character overfills one, so that rule has no test.

## The lab

What dead flooders leave in the pools is ordered at eight a round, for ten minutes or more. The lab
waited for the order to stand still, and then blamed every node for ending behind. In a run with liars a node
may now lack those of the liars' entries that are under 10 s old, and nothing else (67f7042).
