# A round, hop by hop, and six cures for slow ones that we did not keep

**The problem.** A calm p99 is about five rounds. A round takes a second where its two hops take 0.6, and [our account of the rest](lines-on-trust.md) was reckoned, not traced. When faults overlap, the p99 is one to two minutes.

## A calm round, traced

480 **real** processes of f7e1ea2f with [marks](hop-by-hop.patch), seed 785071566, 60 s of full load: p50 4.9 s, p99 6.3. They had priority on 32 cores, and builds took the rest.
Each row is the median node's, as a mean over 41 rounds.

| From the quorum below, until | At, ms | Adds |
|---|---|---|
| It begins to sign, having judged the winners | 15 | 15 |
| It asks for the flush | 50 | 35 |
| The flush is done | 87 | 37 |
| Its beat has left. At the 97th percentile, 219 | 118 | 31 |
| A relay has half of its line | 455 | 337 |
| The line has left | 590 | 135 |
| A quorum of beats has come | 958 | 368 |
| It is checked | 1,003 | 45 |

So the link's floor is 600 ms. Ticks and sending add 105, each line's wait for its slowest 135, the flush 37, and the processor 126. That last is some 8 ms of work, since fifteen nodes share each core.
A round has two checks. With 2.5 times the processor [the p99 is 4.8 s](beyond-one-machine.md), so no saving of processor alone reaches 4.5.

**A wrong guess.** We had thought that a list comes no sooner than the next quorum. It comes 240 ms sooner. A beat could be signed and flushed in that time, which would save about 100 ms a round.
But A2 of the argument for safety forbids signing before the quorum, and a restart or a backup could release such a beat. It needs that argument made again, so we did not build it. It is what we would try next.

## Kept

Neither changes a message, so no simulated figure moves. The simulator still charges the old prices.

- **A round's bases are hashed and signed in the lull before it.** That takes four hashes and four multiplications, about 0.7 ms, out of the time from a quorum to the next beat. On 0.06 of a core that is 11 ms a round. It is reckoned, and was not timed by itself.
- **Keys are added in blocks of six**, whose subsets are remembered, and two bodies are paired one by one. Real milliseconds for a check of three quarters of the fleet, in turn, on a machine with a load of about 100:

| Members, bodies | Before | After |
|---|---|---|
| 480, 1 | 1.12, 1.26, 1.60 | 1.20, 1.11, 0.87 |
| 480, 2 | 1.59, 2.46, 2.09 | 1.70, 1.50, 1.14 |
| 480, 24 | 3.18, 5.17, 4.52 | 3.94, 3.88, 4.62 |
| 2,000, 1 | 1.98, 3.41, 1.87 | 1.22, 1.39, 1.69 |
| 2,000, 2 | 2.40, 4.11, 2.19 | 1.63, 1.89, 2.27 |
| 2,000, 24 | 4.26, 5.21, 4.09 | 4.48, 5.31, 6.21 |

The noise is as large as the gain. The medians are 12 to 30% better with few bodies, and with many there is no gain, and at 2,000 perhaps a loss.

## Slow rounds

A profile of `overlapping` at 480 real (seed 998879580) had the voting thread at 48 ms a second, 40% of it in BLS and 24% in packets. Builds then starved that run and we ended it, so it has no verdict.
A quiet `leo` of 70 s (seed 3504687503) gave 3.2 / 4.8 s. The earlier 24 s was of 300 s, on a build whose lines left early.

The simulator shows the same loop: `measure --nodes 160 --rate-percent 58 --uneven-disks --cores 0.025 --seconds 24 --overlap 90`. At its worst a round took 4 s, with 51 bodies and 13 checks, of which two gave a quorum or a first list.
These are **simulated** p50 / p99 seconds, one run each.

| | Seed 2 | 4 | 5 | 6 |
|---|---|---|---|---|
| As it is | 9.1 / 45.1 | 16.5 / 41.0 | 7.7 / 25.6 | 6.7 / 15.7 |
| 1. Check a round again only if that could give the awaited verdict | 10.3 / 31.6 | 14.4 / 43.6 | 8.3 / 32.9 | 6.7 / 15.7 |
| 2. And close bidding above 16 bodies | 9.8 / 25.5 | 14.0 / 46.9 | 9.1 / 29.3 | 6.9 / 17.1 |
| 3. And space checks by the last round's length | 9.7 / 38.1 | 12.5 / 54.4 | 10.1 / 29.5 | 6.5 / 15.9 |
| 4. And ask later in a slow round | 14.6 / 38.9 | 13.9 / 40.8 | 9.4 / 28.7 | 6.3 / 15.1 |
| 5. The first, with latecomers checked later | 8.6 / 34.8 | | | |

The first took the futile checks of the last two rounds from 6.4 to 0.2 after seed 2's faults, and yet the p99 moved no more than by luck. It also failed five fault tests: halvers and false citers each kept a lockout waiting over 20 s.
It is 97b4f5b4, and [a patch](no-futile-checks.patch). The others are [settings](slow-round-settings.patch) on top of it.

6\. [A member that is faded, or has been behind within 20 s, does not stand](shy-candidates.patch), and the latter does not bid. On four seeds with `--cut 50 --cores 0.022`, the p99 of the rejoin went from 13.9, 12.9, 9.9 and 10.8 to 10.9, 12.2, 11.9 and 12.5.
We had guessed that those who return cause the close elections. Nearly all that held up the order were of those who stayed.

**The floor.** While faults leave hardly a vote to spare, every round waits for faded links, and takes 2 to 4 s. Cargo must then be cited by nearly all who sign, so more elections are close. Each of those holds up the whole order for two or four more rounds.
Five such rounds are already 10 s. To reach the goal, a close election would have to stop blocking later ones, which is a change of the rule.
