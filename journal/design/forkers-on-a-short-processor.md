# Forkers on a short processor

**The problem.** One real run of `forkers` at 480, on one machine whose host was stealing cores, collapsed: the p50 was 171 s, the p99 349 s, and the fleet had not settled by the end.
Two of the lab's checks broke. Both also break for a fleet that has not settled, and we did not see which of their clauses it was.
Release 0.3.0 collapses on that seed too, with a p99 of 290 s, so it is no regression. There the broken checks were nodes that ended one entry behind, and saved proposals that were not yet ordered.
The same seed on ten machines had a p99 of 41 s, and kept every promise.

**Our wrong guess** was that [checking several rounds at once](one-check-a-round.md) had caused it. A profile of 81 real nodes, 26 of them forking, showed no hot spot. The simulator showed the collapse once the processor was short.

All figures below are **simulated**, by `liars fork --nodes 200 --liars 66 --seconds 45 --no-return`, with the switches of [the probe](rounds-probe.patch). Each is one run. In the first table, the first row is of seed 1 and 40 s of lying, and the last of 60 s. A calm takes about 0.015 of a core.

| Share of a core | p50 / p99, s | All expelled after |
|---|---|---|
| 0.028 | 10 / 20 | 24 s |
| 0.018 | 75 / 104 | Not while they lied |
| 0.013 | 91 / over 119 | Not while they lied |

## The loop

Known forkers are shunned while the others are a quorum. With a third forking, the others are exactly a quorum, and a member counted only if it had signed one of the last two rounds.

1. The first rounds with forks are dear, so some honest member falls behind and skips two.
2. Every node then finds the others short of a quorum, and takes the forkers' beats again.
3. Those come sooner than the slowest honest beats, so every list names forkers. Each reader must have the list spelt out, and fetch and check its branches.
4. That keeps rounds at 10 s, and members behind.

## What was tried

| 0.018 of a core, seed 2 | p50 / p99, s | All expelled after, s |
|---|---|---|
| As it was | 75 / 104 | Never |
| A stall must last 60 s, and not 6, before forkers are heeded | No progress at 50 s, when we stopped it | |
| Only a stall has them heeded | 28 / 46 | 44 |
| Only a stall of 60 s does, markers are repeated a quarter as often, and no feed is dialed in a stall | 27 / 45 | 43 |
| **A member counts if it has signed one of the last five rounds** | 28 / 46 | 44 |
| One of the last eight, and a stall must last 18 s | 28 / 50 | 43 |
| **On a fresh seed, 7:** as it was | 32 / 66 | Never |
| with five rounds | 35 / 61 | 45 |

Five rounds are kept, in fleets of over 25. If honest members do go dark while forkers are known, three more rounds each wait out a stall of 6 s before the forkers' votes are used. That cost is reckoned, and was not measured.

## What is left

The fresh seed gained little, so **this ends one loop and is no full cure**. One later run of [480 real processes](real-weather-at-480.md) settled, on the seed that had stalled. The first three rounds after the forks take 25 s on this processor, since their lists name forked beats whatever is shunned.
