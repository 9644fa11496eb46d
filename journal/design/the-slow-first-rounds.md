# The slow first rounds, and what else a calm round could spare

**The problem.** Among 480 real nodes the calm's p99 was 5.8 to 6.1 s, for a goal of 5. In every run the third to sixth rounds of the load took 1.1 to 1.3 s, and nobody had traced them.
The voting thread ran for 26 ms of each second.

Figures are of 480 real processes on machines of 32 cores (AMD EPYC) that ran nothing else, built with 16 codegen units. Each *series* had a fresh machine, and its runs are in the order played.
A host stole up to a sixth of the processor for seconds at a time, so a mean round moves by 30 ms for no reason.
[The patch](slow-start-probe.patch) has the marks, a switch for most tries, and `probe/run`. It applies to f1348cae.

## The cause: seals that no pace counted

The slowest proposals of every calm were made 1 to 8 s after the load began. In those seconds each node sent 1,500 kbit/s, which is twice the usual. The machine still had idle cores, and the time from a round block to its relay's line grew from 510 ms to 650. So the links had queues.

A count of telemetry's bytes by kind found them. These are kbit/s from each node:

| Seconds of load | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | 8 to 10 | 20 to 22 |
|---|---|---|---|---|---|---|
| Pushed updates | 365 | 410 | 414 | 533 | 494 | 472 |
| Answers to probes | 40 | 208 | 149 | 45 | 21 | 13 |
| **The seals that follow those answers** | 176 | **954** | **681** | 201 | 86 | 47 |

A node that has just started probes every neighbour, and asks for the author's seal with each claim. It spaced its probes so that answers would take a quarter of telemetry's share. But it counted only the claims, and a seal is five times as long as a claim.
The benchmark's load begins just after the founding, so all 480 nodes were doing that as every author first wrote.

| Series, and try | kbit/s in the worst 2 s | The three slowest early rounds, s | The calm's p99, s |
|---|---|---|---|
| 3: as it was | 1,455 | 1.34, 1.17, 1.15 | 6.5 |
| 3: no seals at all, to bound the gain | 1,050 | 0.98, 0.98, 0.96 | **5.1** |
| 4: **seals count in the pace (kept)**, three runs | 1,307, 1,328, 1,360 | 1.13, 1.11, 1.10; 1.11, 1.11, 1.10; 1.11, 1.09, 1.07 | 6.0, 5.8, 5.6, as the worst of the first 29 s |

**The fix takes away about a third of the excess, and the goal of 5 s is still missed.** The two series had different hosts, so even that is not a gain measured in turn.
Over the benchmark's whole calm a node sent 689 kbit/s with the fix, where earlier builds had sent 721 to 730.
The pace follows the last answer, and about seven probes are already on their way when answers become long. That probably explains the rest.

Dropping the seals is no cure: they are why a read goes on waiting for an update that a neighbour has shown to exist. Two cures were not built.

- **Bound the probes in flight by their possible answers.** A quiet founding would then take several times longer to catch up.
- **Leave out the seals of authors that are still being pushed.** The answer would then miss an old branch of an author that lost its disk seconds ago.

**Our wrong guess** was that authors who begin together also push together, every 3 s. We gave each author its own moment in that period. The worst 2 s had 1,516 kbit/s without the change and 1,580 with it, so it was dropped.

## A round, at the median node

This is series 1, as it was. The round took 985 ms.

| Step | Wall, ms | Processor, ms |
|---|---|---|
| From the tick that has the quorum until it is checked | 64 | 4.2 in the check |
| Ordering and signing | 2 | 0.6 |
| The flush, and the rest of that tick | 31 | 1.3 |
| Sending the round block | 4 | 1.5 |
| Until the relay's line leaves: a hop, and the slowest of 20 or more members | 519 | |
| Until the tick that has the quorum: a hop | 347 | |

The rows are medians, and do not quite add up. All 480 nodes do those 7.6 ms at once on 32 cores, which takes about 100 ms. The same queue spreads the members' round blocks over 250 ms, and each line waits for its slowest.

## Early ticks lost

A line and a quorum each wait 20 ms on average for the next tick of 40 ms.

| Series, and try | A round, ms | The voting thread, ms a second |
|---|---|---|
| 1: a fixed tick; a tick of 10 ms while a line or the quorum is filling | 958; 914 | 27.2; 31.8 |
| 2: a fixed tick, on a disturbed host; the socket is read every 8 ms while they fill, and the node ticks when one is complete | 1,014; 935 and 961 | 28.1; 29.8 and 30.7 |
| 4: read every 13 ms; a fixed tick; read every 13 ms | 985; 973; 963 | 30.0; 26.3; 29.0 |

Series 4 also had a cut and a return. Its slowest proposals of the return took 8.5, 9.5 and 9.3 s. So the cost is sure, at 2 to 3 ms a second, and the gain is between nothing and 45 ms a round.
Each waking costs about 0.1 ms, since it finds the caches cold. A gateway is short of processor just when rounds are slow, so we took the change out again. It is b0f1dd4b.

## The other tries

| Try | Result | |
|---|---|---|
| **Express packets leave in the node's order.** The node sends to one line and then the other, so that a vessel has reached every row halfway through its 130 ms. The transport ignored that order. | Rounds of 985 and 958 ms in series 1, where the first run was also profiled. In series 2, 961 and 923 ms, together with the next row. Both gains are near the noise. | **Kept**, since it costs nothing |
| Latecomers ride in the check of the lull, and not in the quorum's | The quorum's check had 1.6 totals for 1.8, and took 4.15 ms for 4.2 to 4.5. | Dropped: too little for a change of timing |
| A line waits 48 ms for the missing, and not 72 | 45% of lines left short, for 23%. The check took 5.0 ms for 4.2, and rounds took 962 ms for 923. | Lost, as before |
| Merging runs under `SCHED_IDLE` | Rounds of 937 ms, in a run that also had the lots below. | Dropped: no clear gain, and any other program could starve saves |
| Each thread keeps up to 32 freed blocks of each size, last in and first out | 0.8 to 1.4 ms of 45, by lot within each of five fleets, for 3 MB | Dropped: 2% is too little for an allocator of our own in `unsafe` code |
| Freed pages are kept for a while | 0 to 0.8 ms, likewise, for 7 MB | Dropped |
| Full pages stay with their thread | Nothing | Dropped |
| Huge pages for the heap | 0.8 ms in one fleet, for 26 MB | Dropped |
| Huge pages for the program's text | The kernel mapped none, so there is no figure. | |

Thin LTO and batched system calls were not tried again. [Both](what-the-build-saves.md) had been [measured](dozing-between-rounds.md).

## What is left

This is a profile of series 1 from 14 to 40 s of load, in ms of a node's second. The profiler and frame pointers add to every row.

| | ms | The limit, reckoned |
|---|---|---|
| BLS: two checks a round, unpacking some 80 signatures, and signing | 8.5 | 2.8 |
| Receiving 210 packets: QUIC, its ciphers and the kernel | 3.9 | 1 |
| Sending as many. The kernel takes 2.7, of which 1.4 is the lab's emulated link. | 4.9 | 1 |
| The rounds' logic, decoding, Ed25519 for blocks and proposals, the ledger and waking | 11.7 | 3.5 |
| **The voting thread** | **29.0** | **8.3** |
| Merging telemetry: folding 3.3, new keys 1.8, signatures 2.0 | 7.5 | 4.1 for both rows |
| The replica's own thread | 6.3 | |
| The API, the logs, the archive and tokens | 5 | |

No function of ours has 2% of a node. **The goals of 0.027 cores and 140 packets are missed, and nothing here moved either.** What remains would need fewer packets and fewer checks by design, or [a tuned build](what-the-build-saves.md#profile-guided-optimisation).
