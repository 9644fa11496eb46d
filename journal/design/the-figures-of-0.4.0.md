# The figures of 0.4.0

**The question.** What does the last code give in `scripts/bench 480`, in turn with 0.3.0 and with the first version, and where does its time go?

These are real processes on one machine of 32 cores (AMD EPYC) that ran nothing else. The order was 4959347a (0.3.0), 9d42a934 (0.4.0) and eacc860, three times over. Every run is here.
Each build had its own release profile, but no line tables, so that three builds fitted the hour. Each ran under its own lab, since eacc860 refuses the settings that today's lab writes.
After 9d42a934, the product changed only in how a read wakes an idle fleet (0e7c56d1) and in the text of a register's record (c26d06df).

| Commit | p99, whole run | p50 / p99: calm | cut | apart | return | Worst return, s | Cores, calm | The machine waited for its host, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 4959347a | 11.72 | 6.3 / 8.8 | 6.7 / 11.1 | 4.7 / 6.0 | 7.9 / 13.4 | 37.9 | .056 | 215 | 13 promises held |
| **9d42a934** | **6.05** | 4.5 / 5.7 | 4.1 / 5.7 | 4.1 / 4.7 | 4.5 / 6.5 | 12.3 | .038 | 8 | 13 held |
| eacc860 | 35.35 | 6.5 / 17.5 | 8.0 / 15.2 | 7.3 / 8.6 | 12.8 / 40.0 | 78.2 | .053 | 2 | **Invalid. Broken:** one observed state |
| 4959347a | 10.14 | 5.0 / 7.8 | 4.5 / 8.4 | 4.4 / 5.4 | 5.8 / 11.2 | 33.8 | .053 | 5 | 12 held |
| **9d42a934** | **6.79** | 4.4 / 5.4 | 4.1 / 7.4 | 4.1 / 4.7 | 4.5 / 6.6 | 11.6 | .037 | 2 | 13 held |
| eacc860 | 50.88 | 6.6 / 12.1 | 7.1 / 10.0 | 7.2 / 8.5 | 27.7 / 54.6 | 91.0 | .055 | 194 | **Invalid.** 13 held |
| 4959347a | 13.40 | 7.1 / 10.0 | 8.7 / 17.1 | 5.0 / 7.7 | 5.7 / 11.5 | 20.0 | .052 | 600 | **Invalid.** 12 held |
| **9d42a934** | **6.33** | 4.4 / 5.8 | 4.0 / 6.1 | 4.0 / 4.4 | 4.5 / 7.4 | 12.1 | .036 | 25 | 12 held |
| eacc860 | 34.22 | 6.5 / 11.1 | 7.5 / 11.4 | 7.3 / 8.7 | 13.7 / 38.0 | 78.6 | .054 | 13 | **Invalid. Broken:** one observed state |

The first version's emulator lagged 47 to 129 ms at p99. In 0.3.0's invalid run, the load lagged 155 ms.

**The median p99 is 0.54 of 0.3.0's, so the goal of half is missed.** The host disturbed two runs of 0.3.0 and hardly any of 0.4.0, which flatters that ratio. Against 0.3.0's quiet run it is 0.62.
The goals for the calm (5 s), the processor (0.027) and packets (140) are missed too. The goals for the return (15 s) and for saves (0.25 s) are met.

[The comparison before](in-turn-with-0.3.0.md#the-second-comparison) had 6.5 to 6.7 s, and 5.8 to 6.1 s in the calm, on another host. So [the last changes](the-slow-first-rounds.md) show no gain in the whole run that is beyond the noise.
The calm's traffic fell from about 725 to 683 kbit/s. The calm includes proposals that the cut catches: without its last seven seconds, its p99 was 5.4, 5.2 and 5.5 s.

## Where the time goes

Each cell is the median of the three runs of 9d42a934. [The limits and the method](where-the-time-goes.md#before-the-work-on-the-processor) are as before. These runs had no profiler and no trace of rounds.

| | Calm | 150 are cut off | Apart | They return | The limit |
|---|---|---|---|---|---|
| **A proposal is final at its proposer, s:** half | 4.4 | 4.1 | 4.1 | 4.5 | 2.7 |
| 90% | 5.0 | 5.0 | 4.4 | 5.5 | 2.9 |
| 99% | **5.7** | 6.1 | 4.7 | **6.6** | 3.0 |
| the last | 6.1 | 6.1 | 4.7 | 7.1 | 3.0 |
| 99%, at the last node | 6.4 | 6.5 | 4.8 | 7.0 | 3.0 |
| Half, 90% and the last of the nodes show a typical entry, s after the first | .14, .23, .28 | .09, .14, .17 | .09, .12, .15 | .15, .24, .35 | 0 |
| **Half, 90% and the last of the 150 are live, s** | | | | 8.5, 10.8, **12.1** | 4.2 |
| **An update is saved, s:** half; 99% | .004; .10 | .004; .05 | .004; .04 | .005; .11 | 0.003 |
| **Computing,** ms of a node's second (its share is 67) | **37** | 35 | 30 | 43 | 12 |
| of which voting; telemetry; the API | 25; 8; 2 | 22; 8; 2 | 20; 5; 2 | 28; 9; 2 | |
| **Waiting for a core,** ms: the voting thread; merging | 143; 53 | 51; 34 | 45; 14 | 168; 93 | 0 |
| **On disk,** ms: the decision log; telemetry's log | 0.2; 0.6 | 0.3; 0.6 | 0.2; 0.3 | 0.4; 0.9 | |
| **Sending,** kbit/s; packets a second | 684; 201 | 487; 192 | 403; 157 | 733; 243 | 600; 100 |
| **Waiting for packets,** ms: the voting thread | 832 | 927 | 935 | 804 | |
| Busy cores, of 32 | 19.2 | 17.7 | 15.3 | 22.0 | |

The lab's clients see the entries through the API, so the spread between nodes includes the API's and the lab's own waits. That row leaves out any node that showed an entry over 5 s after the first.

**The slowest proposals** at connected nodes were made 3 to 11 s after the heal, or in the second of the cut. In traced runs of nearly this code, rounds took 1.1 to 1.4 s for ten seconds of the return, and two rounds took 1.5 s or more at the cut.
No disk was the limit, and a third of the machine was idle on average. The voting thread still waits six times as long for a core as it runs, since all nodes check a quorum at the same moment.
[A round, step by step, and the profile](the-slow-first-rounds.md#a-round-at-the-median-node) have the rest.
