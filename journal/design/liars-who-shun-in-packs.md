# Liars who shun in packs, and two sums for each line

**The problem.** Among 480 real nodes, 159 liars who *mingle* made the p99 77 s, where the goal is 20. Each sends its events to half of the fleet, cites no honest cargo, and signs one body with a pack of others.
A pack's body is not rare, so its members were never [loners](what-a-liars-beat-costs.md#loners). Honest lists therefore named their beats, every reader had to fetch and check some of those, and such a list elects nothing.

All figures are **simulated**, from `liars mingle --nodes 121 --liars 40 --cores 0.022 --seconds 40`. A run has about 130 proposals, so its p99 is nearly its worst. Nothing here was run on real processes.

## What was tried

- **Two sums for each line.** A relay adds up apart every beat that leaves out a candidacy which the relay holds. A node sets such a sum aside until a quorum or a list needs it. Nobody is remembered from round to round.
- **The same, for any beat whose cargo differs** from the commonest body's.
- **Shunners are loners.** A beat counts against its author if it leaves out a candidacy that over half of all weight cites, as a rare body already did. It takes 20 lines.

| p50 / p99, s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before [one check in a round](one-check-a-round.md) | 20.0 / 29.4 | | |
| With that | 18.2 / 31.1 | | |
| And two sums | 16.7 / 28.8 | | |
| Or two sums by any difference | 19.0 / 35.3 | | |
| Or shunners as loners | 15.9 / 33.5 | | |
| | | | |
| Once listers also hold out for a hard list | 16.6 / 32.3 | 15.9 / 35.8 | 21.2 / 31.3 |
| And two sums | 14.8 / 23.6 | 13.4 / 24.0 | |
| **Or shunners as loners** | 14.6 / 23.9 | 11.5 / 29.8 | 12.5 / 18.5 |
| Or both | 19.7 / 28.6 | 20.2 / 35.6 | |

Neither gained much until listers waited for hard lists. With a third shunning, a list elects only if it names every honest member.

## The choice

Two sums met the rule that we had set for stopping: rounds stayed at about 1.95 s, and we had asked for 1.8. Two sums also act in honest weather, where faded members miss candidacies.
With both changes, a third of 100 faded under TCP gave 10.9 / 16.8 s for 8.7 / 16.1, and the 25 s after that had a p99 of 13.6 for 9.2. And by reading, a candidacy that reaches one node late
makes that node set the whole round aside. Nor would two sums replace loners, since liars can still differ by their clocks alone. [The patch](two-sums-for-each-line.patch) has each variant behind a switch.

We kept shunners as loners. It judges by what most cite and not by what one node holds, and does nothing until 24 members are loners. That fade, a cut and return, and `halve` gave the same figures to the last digit with it and without.

## Passing loners over

A later trace showed the order five rounds behind, and not three, about half of the time. A liar sends its candidacy to half of the fleet, so only some honest members cite it. It is then neither elected nor passed over
until row 3. Listers also held out for the loners' beats, which could have made that vote hard.

So a member that is not stuck now treats loners as it does forkers. It cites none of their cargo, prefers others' lists, and does not count them in working out who is due to list or stand. Row 1 then passes the liar over.

| p50 / p99, s | Seed 1 | Seed 2 |
|---|---|---|
| Before | 9.9 / 17.1 | 13.4 / 20.0 |
| With [four heirs](the-start-of-a-cut.md) | 10.2 / 17.5 | 11.8 / 27.4 |
| **And loners passed over** | 8.8 / 28.6 | 10.9 / 18.6 |

Once all agreed on the loners, the order stayed three rounds behind. That took 8 and 16 rounds from the first lie. **The p50 gains a second, and the p99 nothing that two seeds can show.**
The 28.6 s came as the liars were stopped. That round's lists named liars' beats that few held, and ten members took up to 13 s to fetch them. We did not find why the lists' totals failed them.

Each node judges for itself who is a loner. While nodes disagree, a loner's cargo is cited by only some, which is itself a close election. The traces show that in the first rounds of lying.
It could also happen to honest members in a storm, which we did not measure with this change. The model's searches run with no loners.

## What is left

The goal is missed on two seeds of three. Rounds still take about 1.8 s, since a quorum without liars waits for the slowest honest member. One honest member that cites another list still costs a head.
It takes two to four rounds to find the loners, and few decisions become final in the first 15 s of lying. Liars who cite honest candidacies are not set aside by this, but they then help to elect them.
