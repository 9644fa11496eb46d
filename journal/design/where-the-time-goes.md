# Where the time goes

**The question.** In `scripts/bench 480`, what do the slowest proposals wait for, and why does the return of 150 nodes fill the machine?
The development machine is shared and can't run 480 nodes undisturbed, so one otherwise idle machine of 32 cores answers it. More machines are not needed.

## Before the work on the processor

This is one run of 480 real processes at 5a23b705, on a virtual machine of 32 cores (AMD EPYC, family 25). That is the full size. Such machines differ in speed, and
earlier runs of nearly the same code had a p99 of 12.4 to 13.2 s. The build had 16 codegen units, frame pointers and a trace of each node's rounds, and `perf` sampled 55 s of the run.
Every promise that the lab tested held. **The p99 to final was 10.5 s, and the limit is 3.0.**

| | Steady | 150 are cut off | Apart | They return | The limit |
|---|---|---|---|---|---|
| **A proposal is final at its proposer, s:** typical | 5.0 | 4.5 | 4.5 | 6.3 | 2.7 |
| the slowest 1% | 6.6 | 7.2 | 6.1 | **11.5** | 3.0 |
| the slowest 1%, at the last node | 7.1 | 7.5 | 6.9 | 13.2 | 3.0 |
| **A round, s:** typical; the longest | 1.0; 1.4 | 0.9; 1.8 | 0.9; 1.1 | 1.3; **2.4** | 0.6 |
| Half, 90% and the last of the nodes have it, s after the first | .05, .09, .13 | .05, .08, .12 | .05, .08, .12 | .07, .12, .24 | 0 |
| **Half, 90% and the last of the 150 are live, s** | | | | 14.3, 19.3, **27.7** | 4.2 |
| **An update is saved, s:** typical; the slowest 1% | .02; .67 | .00; .48 | .00; .28 | .21; **2.3** | 0.003 |
| **Computing,** ms of a node's second (its share is 67) | 53 | 48 | 45 | 59 | 12 |
| of which voting; telemetry; the API | 29; 12; 9 | 26; 9; 12 | 24; 7; 12 | 35; 11; 10 | |
| **Waiting for a core,** ms: the voting thread; telemetry | 221; 255 | 104; 115 | 81; 63 | **463; 560** | 0 |
| **On disk,** ms: the decision log; telemetry's log | 0.2; 0.5 | 0.3; 1 | 3; 13 | 0.4; 0.2 | |
| **Sending,** share of the mean uplink | 43% | 30% | 24% | 51% | 33% |
| **Waiting for packets,** ms: the voting thread | 750 | 870 | 895 | 502 | |
| Busy cores, of 32. The lab takes 1.4 to 1.8. | 26.9 | 24.3 | 22.8 | 30.3 | |

**How the limits were counted.** A hop takes 0.3 s, and a round takes two. A decision takes eight hops, after waiting up to one round for its turn.
A returning node needs two round trips for a link, and its marker then takes as long as a decision. The certificate, the entries and the rounds take three round trips meanwhile.
A save is one flush. The 12 ms are 2.8 of BLS, 1.6 of Ed25519, 2.5 of hashing and merging, 2 of packets and 3.5 of ordering and waking, and the last three are assumed.
The least traffic is about 600 kbit/s.

**How it was measured.** The lab reads each thread's time on a core and in the run queue from the scheduler, and samples whether the thread is blocked on the disk.
The figures are means over all nodes and the whole phase. Rounds have no tail to speak of, so the means also describe the first 90%.

### Why the last ones were last

**The slowest proposals waited for a full machine.** The 24 slowest were all made 4 to 19 s after the heal. They took the usual five or six rounds, but rounds took 1.6 to 2.4 s.
For the first 26 s of the return the voting thread of a node that had stayed ran for 36 ms of each second, where it had needed 28, and waited 559 ms for a core, where it had waited 99.
Rounds had reached 1.9 s before any returning node signed one in time. So the return adds only a fifth to the work, and the machine had no fifth to give. No disk or link was the limit.

**The last nodes to return did not know that they were behind.** Seconds after the heal, for half, 90% and the last of the 150:

| Has routes to a quorum | Has a certificate | Has its ledger | Sees that it is behind | Is within two rounds | Is live |
|---|---|---|---|---|---|
| 0.7, 0.9, 1.5 | 2.7, 3.3, 5.1 | 4.3, 5.7, 9.6 | 7.7, 9.5, **never** | 9.7, 11.2, 21.9 | 12.8, 18.1, 26.6 |

These are the nodes' own times. The lab's are later, since it polls, and asks for the fleet's position too.
A node goes by the median of its neighbours, and 48 of a returning node's 82 neighbours had been cut off with it. So for five seconds it fetched two rounds at a time, and sent no marker.
Seven of the eight slowest were level after 9 to 12 s, and then waited 10 s or more for a proof, with congested uplinks. Each was sending its last rounds to ten neighbours, at 32 kB apiece.
The 21 that judged themselves unfed meanwhile opened lifelines and pleaded, and every node of the fleet was still passing pleas on, at 25 kbit/s, a minute later.

## After it

This is one run at 53d414e1, built and sampled in the same way, and then one of release 0.3.0 on the same machine. That machine was slower than the first: it had no AVX-512, and its host stole
1.7 cores from the new build and 0.3 from 0.3.0. Figures in brackets are of 0.3.0. Every promise that the lab tested held. **The p99 to final was 7.8 s (13.3), which is 2.6 times the limit.**

| | Steady | 150 are cut off | Apart | They return | The limit |
|---|---|---|---|---|---|
| **A proposal is final at its proposer, s:** typical | 5.2 (5.4) | 4.3 (5.0) | 4.3 (4.6) | 5.2 (8.9) | 2.7 |
| the slowest 1% | **7.2** (7.0) | 7.8 (10.3) | 5.0 (5.8) | **8.5** (15.0) | 3.0 |
| the slowest 1%, at the last node | 7.5 (7.4) | 8.7 (10.7) | 5.1 (6.6) | 8.7 (28.3) | 3.0 |
| **A round, s:** typical; the longest | 1.0; 1.6 | 0.9; 1.7 | 0.9; 1.0 | 1.1; 1.6 | 0.6 |
| Half, 90% and the last of the nodes have it, s after the first | .05, .09, .14 | .05, .08, .11 | .05, .08, .11 | .05, .09, .15 | 0 |
| **Half, 90% and the last of the 150 are live, s** | | | | 9.7, 14.2, **15.6** (14.5, 19.0, 28.1) | 4.2 |
| **An update is saved, s:** typical; the slowest 1% | .01; .26 | .00; .10 | .01; .10 | .01; .32 | 0.003 |
| **Computing,** ms of a node's second | **50** (56) | 39 (51) | 35 (48) | 51 (60) | 12 |
| of which voting; telemetry; the API | 27; 18; 2 (31; 13; 10) | 24; 10; 2 | 22; 8; 3 | 32; 13; 3 (37; 11; 9) | |
| **Waiting for a core,** ms: the voting thread | 239 (272) | 74 (150) | 71 (105) | 283 (525) | 0 |
| **On disk,** ms: the decision log; telemetry's log | 0.9; 1.9 | 0.1; 0.4 | 0.8; 1.4 | 1.4; 2.2 | |
| **Sending,** share of the mean uplink; packets a second | 44%; 213 (229) | 29%; 195 | 23%; 157 | 46%; 262 (284) | 33%; 100 |
| **Waiting for packets,** ms: the voting thread | 734 | 902 | 907 | 685 | |
| Busy cores, of 32 | 25.6 | 20.0 | 17.8 | 26.0 | |

**The slowest proposals** are now of three kinds: those made 6 to 15 s after the heal, in the second after the cut, and in the first seconds of load. [The return](a-third-comes-back.md) no longer stands out from the others.
**The last nodes to be live** were vessels. Their uplinks brought the ledger two or three seconds late, and their proof came with a second marker.

### What stands in the way

1. **Waiting for a core, though a fifth of the machine is idle.** The voting thread runs for 27 ms of a second and waits for 239. All nodes check a round's quorum in the same tenth of a second, so they queue together.
   Rounds take 0.9 s when the machine is half idle, and 1.1 to 1.6 s when it is not. A gateway has no such neighbours, but has only 0.06 of a core for the same burst.
2. **The calm's processor has hardly fallen,** and is four times the limit. Voting takes 27 ms: BLS 6.3, sending and receiving in the kernel 3.9, QUIC and its ciphers 2.9, the rounds' logic 2.6, the shaper and transport 2.1, and allocating 1.5.
   Telemetry takes 18 ms, which is more than in 0.3.0. It is 8 to 13 in the later phases, so part of it is probably the founding.
3. **A decision takes four to five rounds,** so even rounds of 0.9 s give a p99 of 5.0 s.

### Harder runs

Each is one run of the same build on the same machine.

| Run | Result |
|---|---|
| `hangover`, 480 nodes at twice the decisions, seed 3983429561 | It missed three of its six goals. The p99 was 10.5 s after a crash and 10.6 s after a cut, for a goal of 10.4. The first verdict after a squall took 16.9 s, for 15. In the squall the p99 was 26.8 s, and a round after it had 98 bodies. Restarted nodes were live after 15.3, 20.6 and 23.5 s. |
| `thousand`, which leaves 0.032 of a core for each node | **No node was live after 260 s,** and we stopped it. No core was ever idle, and the niced threads did not run. Memory was no limit, at 23 MB a node. It was not profiled, so we know only that a founding needs more processor than that. |
