# Two thousand

> [A later entry](a-fade-among-two-thousand.md) finds the causes of the collapse, and ends it.

## The questions

[2,000 nodes collapsed in a calm](beyond-one-machine.md#2000-collapses-in-a-calm) before 0.2.0, and have not been run since.
[1,000 on one machine](where-the-time-goes.md#harder-runs) never became live. These questions were written before any machine was borrowed.

| Question | Why the development machine can't say | The least that can |
|---|---|---|
| What in a founding and in a calm grows with the roster? Why do 1,000 starved nodes never become live? | It is shared, and has no room for over 120 nodes. | One idle machine of 32 cores, for ten minutes |
| Do 2,000 nodes keep every promise, and at what p99, processor, memory and traffic beside 480 and 1,000? | 2,000 nodes need over 100 cores. | 40 machines of eight cores, and one for the clients |
| Do `three-days-dark`, `farms` and a busy key hold at 480? | The first takes 110 GB of disk and 28 minutes of the whole machine. | Ten machines of eight cores for each |

## The answer

**2,000 nodes now stay live in a calm. They still collapse when a third of the links fade, so `two-thousand` fails.**

Every figure here is of real processes, and of one run. But for the starved founding, they ran on virtual machines of eight cores with 48 or 50 nodes each.
The machines' hosts stole anything from none to 55% of their time, and one slow machine holds up every line that it has a member in. So the times are those of a fleet that is short of processor.
The build had 16 codegen units, frame pointers and [a trace of each node's rounds](two-thousand.patch), and was not tuned. The last runs are of 97de741c.

### Where the time goes, in a calm

The 2,000 played `two-thousand` without its last two phases, on 40 machines. They write 20,000 updates a second, and each takes only its own farm's live. Then `steady` ran on ten of those machines and `thousand` on twenty, at the same time.
Every promise that the lab tested held: 11, 11 and 12 of them. **All three runs are invalid by the lab's rule**, since some machines' emulators were over 20 ms late.

| | 480 | 1,000 | 2,000 | The limit |
|---|---|---|---|---|
| Seed | 3141592 | 3141592 | 2718281 | |
| **A proposal is final at its proposer, s:** typical | 4.2 | 5.5 | 6.6 | 2.7 |
| 90% | 4.6 | 6.3 | 8.0 | |
| the slowest 1% | **5.3** | **7.6** | **9.5** | 3.0 |
| the slowest 1%, at the last node | 6.3 | 10.3 | 14.7 | 3.0 |
| **A round, s:** typical; the longest | 0.90; 0.97 | 1.18; 1.35 | 1.33; 1.57 | 0.6 |
| Half, 90% and the last of the nodes in the grid have it, s after the first | .07, .11, .13 | .11, .15, .23 | .08, .11, .17 | 0 |
| **All are live** after a founding, s | 28 | 36 | over 120, when 1,987 were | |
| **An update is saved,** the slowest 1%, s | 0.16 | 0.22 | 0.78 | 0.003 |
| **Computing,** ms of a node's second | 53 | 62 | 84 | 12 at 480 |
| of which voting; telemetry; the API | 37; 10; 3 | 46; 11; 3 | 49; 29; 3 | |
| **Waiting for a core,** ms: the voting thread | 82 | 148 | 188 | 0 |
| **On disk,** ms: the voting thread; telemetry's log | 0; 2 | 0; 2 | 0; 1 | |
| **Sending,** kbit/s, of a platform's 2,000 | 651 | 834 | 887 | 600 at 480 |
| **Waiting for packets,** ms: the voting thread | 881 | 806 | 763 | |
| Memory, MB: mean; most | 96; 107 | 114; 124 | 140; 172 | |
| Cores that the hosts stole | 12 of 80 | 22 of 160 | 23 of 320 | |
| The worst emulator's p99 lag, ms | 35 | 85 | 87 | |

The limits are [counted as before](where-the-time-goes.md#before-the-work-on-the-processor). A round has two hops at every size, so those for time do not grow. Threads were measured by the lab as before, and rounds at two nodes of each machine.

| Goal | Wanted | Measured |
|---|---|---|
| p99 at 1,000, over 480's | 1.15 | **1.42** |
| Bytes at 1,000, over 480's | 1.15 | **1.28** |
| A calm p99 at 2,000, over 480's | 1.4 | **1.79** |
| p99 in the fade at 2,000 | 15 s | **Collapse** |
| Cores at 2,000 | 0.05 | **0.084** |
| Memory at 2,000 | 256 MB | 172 |

**Why the last ones were last.** A round has no long tail. All of it is slow: at each hop a line waits for the slowest of its members, and a longer line is likelier to have one that is waiting for a core.
That is inferred, and was not traced hop by hop. Among 2,000, three of the 40 machines were last in 49 of 112 rounds, and they were idle for 7 to 13% of the time, where the typical one was for 25%.
The two guests that were traced had each round about 0.6 s after the first node, since it comes through a host. The slowest proposals were not traced.
A decision takes about five rounds at each size, so what stands in the way is the length of a round.

## What grew with the roster

These were found among 2,000, from 05e4e281 on. Processor is in ms of a node's second, and traffic is what a node sends.

| Cause | It cost | Now |
|---|---|---|
| Each change of a link sent whole reaches, and some vessel is always changing one. | 105 kbit/s | 4 to 15. A long reach goes as its changes. |
| Routes were worked out at each such change. | 4.0 ms | 1.2 |
| A founder hashed every unread answer to its roll call again, twice a second. | 28 ms | Gone from the profile |
| A repeated roll call was answered by name, by everyone. | 545 kbit/s among 1,000 starved nodes | From 768 members, a call is repeated to the crowd first, and waits while answers pour in. |
| Every load carried the same oldest markers for three rounds. | 1 to 19% of the 250 vessels were live. | Nearly always all. Markers that are underway go last, and come less often in a large fleet. |
| Nearly every node lacks a few beats of each list, and was sent a total. Totals were added to totals until they counted each member ten times. | 30 kB an answer, and collapse under load | It is sent the lines that it lacks. |
| The thresholds for loners, dear checks and rumours were set for 480. | 10 to 34 bodies in a round | Under 5. They follow the roster. |
| The whole roster was ranked to choose who lists. | 7 ms | Only the first 28 are. |
| Each node [asked every author](../bugs/in-0.3.0/a-recovering-author-passed-for-whole.md) whether it had caught up. | 400 messages a second | Capped, in 5ce1e700 |

## The fade

In `two-thousand` with seed 3141592, all 2,000 were live through the calm, with a p50 of 6.3 to 6.8 s. No node was live 50 s into the fade, nor 90 s after the fade had ended.
The run was then stopped, so it checked no promise.

| | Calm | In the fade, round after round |
|---|---|---|
| A round, s | 1.4 | 2.2, 3.5, 4.3, 5.7, 7.3, 15, 27, 78, 136 |
| Different bodies in a round | under 5 | up to 364 |
| The voting thread on a slow machine, ms | 61 | 122 |
| of which answering wants | | 55: adding totals 26, encoding lines 14, whole rounds 7 |

**It feeds on itself.** A slow round spreads its beats over more seconds, and one had 73. A beat's second is part of what is signed, so each is another body.
More bodies make larger lists and more wants, and each want is answered by adding up signatures anew. That takes the processor which the round needed.

What to try, in this order:

1. Give the answering of wants a share of the processor, and keep each total and each encoded line for the next asker.
2. Make a beat's time coarser as rounds lengthen. The patch has that as knob `t`, which was never run.
3. Make room. A node sends about 840 kbit/s in the calm, and a faded link has 400 to 900. Beats take 200, sequels 195, pushed updates 160 and parcels 80.
   Every load is full of markers, which could be aggregated.

## What did not help

| Tried | Result |
|---|---|
| Taking any total on trust as a term | The calm held, with a p50 that rose from 8.5 to 14.6 s. Fat totals made 2% of the nodes wary, which doubled their checks. |
| Only terms that count each member once | Fat totals came back, and the p50 was 11 to 12 s. Up to five are now allowed. |
| 56 machines in the place of 40 | Their hosts stole more, and nothing was gained. |
| Putting off a want for over six beats | A p50 of 13 to 21 s |
| Never sending a total, and subtracting checked lines from one (knobs `n` and `s`) | Nodes fell behind, and the p50 went from 6.5 to 13.9 s. |
| 100 updates a second in the place of 20,000 | A p50 of 6.0 to 7.0 s, as under full load. So telemetry is not what slows a calm. |

## A starved founding

1,000 nodes on one machine of 32 cores, of which the host stole 7 to 34%, reached their first round after 90 s at 05e4e281. Each had five or six turns a second.
A node that missed a crowd's answer called again and was answered by name, so the traffic of the roll call rose all the while. No profile of 480 on one machine was made.

At 97de741c, with seed 2879422924, the first round still took about 90 s, but the roll call peaked at 278 kbit/s and then fell. By their logs the first node was live after 155 s, 900 after 183 s and 969 in the end.
Rounds had come down to about 2.3 s, and the 200 nodes whose traces were read were live through the last minute. So the fleet came up slowly, and did not collapse.
**But the lab waits only two minutes for a founding, and counted no node live, so no load was played.** The nodes ran on until about 290 s.

## Among 480

| Scenario | Seed | Result |
|---|---|---|
| `farms` | 3141592 | Valid, and all 12 promises held. It settled in 618 s. The p99 was 6.3 s in the calm, 18.1 in the fade and 7.4 after it. A vessel moved 63 GB a month in the calm and 175 in the fade, wrote 2.1 GB a day in the calm, and used 0.033 of a core. |
| `busy-register` | 1 | All 11 promises held, and no write was refused, at 5,015 a second. The p99 was 4.6 s to final, 5.2 s for an update's age and 96 ms to save, at 0.046 of a core. Invalid, since the emulator was 1 ms too late. It was a build on 5ce1e700. |
| `forkers` | 2821823402 | No collapse. While they forked the p50 was 15.6 s and the p99 40.9. Invalid for lag, and of an earlier build. |
| `three-days-dark` | 1 | **It fails, on its budget for traffic alone**, where three checks broke before. The worst half minute had a mean of 1,329 kbit/s and 1,914 at the busiest, for 1,200 and 1,700. Invalid for lag: one emulator was 346 ms late. |

In `three-days-dark` the last node on a steady link was live 17 s after the heal, and all held the observed state after 143 s. The thin link took 754 s for that, and the brief one 323, for a goal of 300.
Those who stayed had a p99 of 13.7 s for two minutes, for a goal of 7.7, and the backlog of 6,000 took 429 s to order. 137 of 148 held the whole order when the run ended, and the rest would have after 35 minutes.
Up to 17 nodes at a time dropped out of live in the first minutes. A node took 0.093 of a core during the return, and at most 216 MB.

## Cost

The borrowed machines took 520 core-hours. About 56 were wasted, on machines that waited for a build or for an earlier run to end.
The simulator was not made to play 2,000.
