# Bids: an author has its own event elected

## The problem

A decision crossed the fleet four times: the proposal to a carrier, the carrier's event, and two rounds of votes.
With a crossing T of 0.78 s and a period P of 1.05 s, the unluckiest proposal took 3T + 2P. That is 4.4 s, and we
measured 4.7. Hops could not get shorter and bytes forbade a shorter period, so a crossing had to go.

[Deciding every slot](three-designs-that-lost.md) had saved one, and lost badly in a cut, because among 330
elections one is always close. But only three events in a round hold a proposal. The other 327 elections decide nothing.

## The idea

An event with its author's lockout in it says that it is a *bid*, and only bids and the head are put to the vote.
The worry was that one node might not know of a bid that another finds elected. It can't happen: a quorum cites a winner, so any
quorum holds it. The voting rule is untouched, and the [argument](../../docs/design/safety.md#3-one-order) is one more paragraph.
The unluckiest proposal now takes T + 3P.

## The numbers

Simulated on the [scale model](two-hops-by-design.md): decisions alone, 30 s a phase, 50 of 160 cut off, at a different
moment of the round in each seed. Each row pools 24 seeds and about 5,000 proposals. "At the cut" is 7 s either side of it.
Times are p99 in seconds, with the p50 before it where that is given.

| | Steady | At the cut | Apart | Rejoining | All | Slowest |
|---|---|---|---|---|---|---|
| No bids (the parent of f2658e0) | 4.04 / 4.67 | 4.87 / 8.15 | 4.17 / 4.94 | 4.34 / 6.63 | 4.23 / 7.26 | 8.4 |
| Bids after their head, sent as urgently as a head while few are to spare | 4.04 | 7.98 | 5.14 | 6.34 | 7.09 | 8.7 |
| Bids before their head, urgent but with no spare copies | 3.95 | 8.41 | 5.06 | 6.32 | 7.29 | 10.3 |
| …and no long wait in a torn round (23 seeds) | 3.96 | 7.83 | 5.50 | 6.16 | 6.71 | 9.6 |
| …and a wait for the casting vote | 3.96 | 7.71 | 4.77 | 5.91 | 6.51 | 10.5 |
| **…and bids only from the well heard (d200af6, 21 seeds)** | 3.41 / 4.01 | 4.46 / 8.08 | 4.05 / 5.15 | 3.62 / 5.38 | 3.73 / 6.80 | 9.0 |

Steady bytes are the same, 174 kbit/s. The first two rows lack some changes to the mesh that the rest have, which may be part of the
gain in the rejoin. The tails rest on few
events, and differences of 0.3 s in them are noise. So the fair summary is: **0.6 s off an ordinary decision, from 0.2 to 0.7 s off the p99 of a whole
run, and nothing off the worst moment of a cut.** The worst single case is worse. In about one rejoin in twenty, a close election
goes to an arbiter and some proposals take 10 s, where the slowest without bids took 8.0.

[Real processes](figures-before-sums.md) at 480 agree. The steady p99 went from 4.9 s to 4.3, and the benchmark's p99 is not surely
better. The first 30 s after 150 are *killed* got worse, from 6.9 s to between 8.2 and 9.3. We later found the likely cause in the scenario, which
killed nine more just as that phase ended.

## What we got wrong on the way

- **We dropped bids into the old pacing, and the p99 in a cut doubled**, from 5.2 s to 10.0 (6 seeds). A round ended when all but 2%
  had come and the likely head was safe. With nine to spare that is a bare quorum, and a bid that 109 of 110 had cited was strongly
  seen by only a third. A member now waits, within the grace, for everyone it heard in the last round. Rounds in a cut take 1.25 s for 1.06,
  which eats most of the gain there. The same remedy might have rescued "every slot", and we did not go back to try.
- **Bids came after their round's head** (f2658e0). At a heal, heads are laden with the island's proposals and often
  fail, and each failure cost that round's bids a whole round. Put first, they lose nothing to a head that is passed over.
- **A forker's unseen bid made two full views differ in length.** One node waited on an election that the other had never
  opened. Neither was wrong, but the random test of views caught it at once, and a bid that a quorum has not cited is now dropped
  without waiting for its slot.
- **The first wait for a casting vote counted the dark as late**, and sat out a whole transit for bids that had lost by twenty. It now waits only
  if the shortfall is under a 64th of the weight.
- **At 1,000 members they did harm.** On real processes with the first version, and machines short of CPU, a rejoin's p99 went from 11.7 s to 20.3, and
  a peak's from 13.4 to 27.1. Rounds there are too heavy to send twice, so too many bids are close. No member bids above about 650
  members on these links. We did not try the later version there, or bids in a healthy fleet of that size alone.

## Tried, and not kept

None of these was committed. Each was a few lines behind a switch.

| | Result |
|---|---|
| Bids sent twice, but not ahead of the rest | Apart 6.7 for 5.5, and with the casting vote 5.2 for 4.8. |
| Spare copies of every bid, as for a head | All 6.6 for 6.8, for a tenth more bytes, and far more in a burst. |
| Carriers leave alone what its author is about to bid | At the cut 8.6 for 8.0. The carrier is the second chance when a round is torn. |
| Carriers wait 3 s for an absent author's proposal to spread | No change. |
| Asking four neighbours that still talk, as soon as feeds fall silent | The torn round is 0.3 s shorter and the next 0.15 s longer: 6.6 for 6.7 (8 seeds). This is the second time that earlier repair has failed us. |

The rule that only the well heard may bid shows no gain in the model. We kept it for what the model lacks: members whose
processors or uplinks are full.

## What went with it

[The carrier's hold](using-the-slack.md) gained nothing beside bids (p99 7.33 s with it and 7.30 without, at a period of 2.05 s, three seeds), so it is gone, and the
pacer is a fifth shorter. We took it out before we knew that large fleets would make no bids. They have lost what the hold won them, about 0.7 s.

## What it costs

Before, a liar could hold the order up only in the rounds where it ranked first. Now it can try in every round. The `heckle` character does, timing each
bid so that about two thirds cite it. Among 120 simulated members, with f2658e0, the honest p99 was 3.7 s with one heckler, 7.5 s with eight and 12.0 s
with 39, where 39 that straddle without bidding give 5.7 s. An arbiter's election waits for no bid, so the delay does not pile up.
