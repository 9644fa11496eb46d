# What a calm round can spare

**The problem.** Among 480 real nodes the calm's p99 was 6.4 s, for a goal of 5 and a limit of 3.0. A decision takes a crossing, a wait of up to one round, and three rounds. So each millisecond of a round is five of the p99.

[The patch](rounds-probe.patch) has the marks and a switch for each try. It applies to "Add stop-work, group isolation, extend and references to rules 8", and its `probe/run` plays the real runs.

## Simulated

480 nodes on 0.038 of a core, with no telemetry. Each row is 15 s of the same founded fleet, so it has about 35 timed proposals.

| | A round, ms | From the quorum to the beat's leaving | Processor, ms a second | kbit/s | p50 / p99, s |
|---|---|---|---|---|---|
| As it was | 945 | 149 | 16.1 | 202 | 4.41 / 5.01 |
| **The lull:** the rest of a round is checked after the beat has left, and rides in no check | 905 | 112 | 17.3 | 210 | 4.23 / 4.68 |
| **Rows alone:** while five in six sign, beats and attestations take one direction of the grid | 929 | 139 | 14.8 | 156 | 4.36 / 4.81 |
| Both | 933 | 141 | 16.8 | 160 | 4.35 / 4.91 |
| **Late bids:** a bid is for the current round while the node's own beat has yet to leave | 943 | 149 | 16.0 | 200 | 4.29 / 4.78 |
| A line leaves when 85% have come, and every list has its total | 979 | 165 | 17.5 | 248 | 4.57 / 5.05 |
| A line waits 42 ms for the missing, and not 72 | 950 | 153 | 16.3 | 203 | 4.41 / 4.95 |

## On 480 real nodes

One run each, in this order, on a machine of 32 cores that ran nothing else. Each had 60 s of full load, a cut of 150, their return, and a second cut. Every promise held.
All but the first have [four heirs](the-start-of-a-cut.md) and swap along the row. **The host stole 2.4 cores from the first**, so the second is the better baseline.

| | A round, ms | Voting thread, ms | Packets a second | Calm p50 / p99 | The cuts' p99 | The return's | Whole p99 |
|---|---|---|---|---|---|---|---|
| As it was | 1,005 | 24.9 | 191 | 4.8 / 6.3 | 6.9, 7.6 | 11.8 | 10.5 |
| Heirs | 969 | 24.4 | 195 | 4.6 / 6.0 | 5.8, 7.2 | 7.3 | 7.2 |
| Rows alone, late bids | 954 | 22.9 | 172 | 4.6 / 6.3 | 7.5, 7.0 | 7.0 | 7.0 |
| **The lull**, late bids | 938 | 24.6 | 197 | 4.5 / 5.6 | 6.3, 6.4 | 6.4 | 6.3 |
| Rows alone | 931 | 21.6 | 172 | 4.5 / 7.4 | 7.2, 7.5 | 7.1 | 7.2 |
| Late bids | 968 | 23.9 | 191 | 4.7 / 6.1 | 6.4, 7.5 | 6.7 | 6.4 |

A p99 here is one proposal or two, and moves by half a second for no reason. The round is steadier.

The second run's round divides so, at the median node: 8 ms from the quorum to signing, 37 until the flush is done, **518 until the relay's line leaves**, and 405 until the quorum is checked.
Each of the last two has a hop of 300. The rest is the spread of the members, who sign over 185 ms since they queue for cores, and each line waits for its slowest.

## The choice

- **The lull is kept.** It takes 40 ms off a simulated round and 30 off a real one, which is 0.15 s of a decision. It is a second check in each round, for about 1 ms of each second, which the real runs could not see.
  [Riding](one-check-a-round.md) gained most on a short processor, and an [earlier lull](lines-on-trust.md) gained nothing among 160. So the lull is only for fleets of 200 or more, while rounds take under two round trips and have few bodies. Those conditions were added after the runs above, and no fleet has been timed with them.
- **Rows alone lost.** They save 2 ms of each second, a tenth of the packets and up to 40 ms of a round. But a cut tears a third round more often, and both real runs had worse tails than the lull's.
  Every node also lacks some beat of every list, and needs the list's total. At 2,000, totals of totals are already what fills the links.
- **Late bids lost.** They take about 40 ms off the median. Four in five members have a bid 0.79 s after it is signed, and for one bid in a hundred that takes 1.0 to 1.2 s. The least lead was already 1.09 s, and became 0.93.
  One bid in 600 was then cited by only 374, where a little later it would have cost everyone two rounds.
- **Lines that leave early lost again**, as [they had before](lines-on-trust.md#leaving-early-lost-on-real-processes).

**Our wrong guess** was that bids aim 300 ms too early. A bid does skip a line's wait, but it waits for the same busy turns as the beats do.

## What stands in the way

A p99 of 5 s needs rounds of about 0.85 s with no slow ones. In every real run, the third to sixth rounds of the load took 1.1 to 1.3 s, which we did not trace. Later rounds took 0.89 to 1.04.

Two ideas were reckoned, and not built.

- **Flushing the beat's body before its quorum is checked**, and signing afterwards. That would save the 37 ms of the flush. But the logs would no longer hold the last quorum after a power cut, which progress rests on.
- **Fewer rounds.** The middle round of the three is the time in which the list spreads. Only a stated vote could replace the list.
