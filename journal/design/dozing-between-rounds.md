# What packets carry, and the ticks that a resting node skips

**The problem.** Among 480 a calm node sent 216 packets a second, for a goal of 140. An idle fleet that one client polls was to take 12 ms of a node's second, and had not been measured since 0.3.0 took 28.
**The packets are no fewer.** An idle node among 120 now takes 11.8 ms. Among 480 it has twice the links, so it will take more, and that was not measured.

Figures are of real processes on a 32-core machine with a load of 40 to 110. Each comparison of processor time is by lot within one fleet.

## What packets carry

[Counters](packets-census.patch) in one fleet of 100, with 25 links a node:

| A second | Full load | Mean bytes | Idle and polled |
|---|---|---|---|
| Telemetry alone | 86 | 660 | 2 |
| Beats and sums | 41 | 220 | 11 |
| Lists, cargo and markers | 15 | 340 | 5 |
| Summaries and reports alone | 5 | 60 | 24 |
| The mesh and attestations | 4 | 170 | 1 |
| Bare acknowledgements and repeats | 1 | | 0.3 |
| **All** | **152** | | **43** |

**We had expected bare acknowledgements to be a large kind, and they are gone already.** Summaries and reports ride under load, and share one packet a second on an idle link, which is the sign of life that a cut is noticed by.
What is left is the protocol's own, and each way to less has a price in time:

| Not built | Reckoned gain | Reckoned price |
|---|---|---|
| Telemetry rides with beats | 60 packets a second among 480 | A round's burst is four times as long: 55 ms a hop, or 0.45 s a decision |
| A relay waits twice as long to fill a packet | 30 packets, or 1.3 ms | 0.2 s of every update's age |
| `recvmmsg` and `sendmmsg` | Entering the kernel is 0.13 ms in all among 480 | |

## Dozing

An idle node's voting thread took 10 ms, of which signatures were about 2. Its profile was flat, down to functions that do nothing, so the cost is cold caches: about 0.2 ms for each tick. Only 5 of its 25 ticks a second had a message for the rounds.

| Option | |
|---|---|
| Each part names its next deadline | A forgotten deadline is a stall. Not built. |
| Sleep longer while the fleet rests | The first proposal would wait at every hop, and QUIC would count the sleep into the round trip. Not built. |
| Wake for each packet | An idle node gets more packets than it has ticks. Not built. |
| **Read the socket on every tick, and skip the node's work unless there is news** | A forgotten deadline is at most 160 ms late. |

A node dozes only while it is live, and between two idle rounds. It acts for each turn of telemetry, so in a fleet of under 80, whose turns come with every tick, it never dozes. Nor does it on a round trip under 240 ms.
Summaries that would fall due in a doze leave before it, since a neighbour suspects a cut after 1,050 ms.

| 120 idle nodes, polled | Before | Dozing |
|---|---|---|
| The whole node, ms of a second (± 0.04) | 13.2 | **11.8** |
| The voting thread | 11.1 | 9.7 |
| Packets a second | 45.7 | 47.5 |
| Switches of the voting thread | 52 | 51 |

So the thread **wakes as often as before**, and a busy fleet gains nothing. [A tuned build](what-the-build-saves.md#profile-guided-optimisation) saves 23% of an idle node by itself. The two were not measured together.

## Two ways to a quicker flush that lost

A [traced round](a-round-hop-by-hop.md) spends 68 ms between asking for its flush and sending its beat. 64 nodes under full load were crowded on five cores, with [these switches](flush-switches.patch).

| ms | Before | Short time slices | Send before reading |
|---|---|---|---|
| From asking for the flush until it is done | 22.1 | 22.6 | 22.0 |
| From then until the beat has left | 4.3 | 5.3 | 3.2 |
| The voting thread, of a second (± 0.25) | 23.1 | 23.4 | 23.3 |

Since Linux 6.12 a thread may ask for a shorter slice, and so interrupt others as it wakes. That halved the observed log's wait for a core, but did nothing for a round's flush.
Sending the beat before the next packets are read gains 1 ms of a round of 800, and adds a tick to every round. We kept neither.

## Do later acknowledgements age telemetry?

[One pair of runs](fewer-packets-and-scans.md) had shown a p99 of 45 s in a fade, against 15. **They cost about 0.1 s.**

[A test on its own clock](fade-figures.patch) has 25 real transports. One is behind 650 kbit/s each way, with 3% burst loss, and the others send it telemetry. These are the ranges of five seeds.

| Offered, kbit/s | Wait | Taken, kbit/s | A message's p99, s | Packets a second |
|---|---|---|---|---|
| 400 | 220 ms | 375 to 389 | 1.6 to 1.9 | 115 to 117 |
| | 520 ms | 382 to 392 | 1.8 to 2.0 | 95 to 97 |
| 700 | 220 ms | 444 to 450 | 2.3 to 2.5 | 115 to 117 |
| | 520 ms | 440 to 459 | 2.4 to 2.6 | 93 to 96 |

Such a link carries 450 kbit/s of telemetry, and the full load is about 430. So a node's age in a fade depends on the rate that its link draws, and the lab draws other rates in each run of one seed.

Two more pairs of 36 real nodes had a p99 at the faded nodes of 60 s or more with the short wait, and of 56 and 60 with the long. Their medians were 1.7 and 1.9 s against 7.1 and 7.4, which looks like a cost.
But some nodes were far worse with the short wait, and we put it down to the draws. A pair with equal rates would settle that. Ours was invalid, at a load of 430, and did not settle in the 20 s that we allowed.

## Beside release 0.3.0

A node is told which neighbours speak wire 10 (`Input::SpeaksWire10`), and sends those no changes of reach. They do get its pings, which they drop.
The pinned transcripts show only that old bytes still read the same. So the lab also ran 14 real nodes of 0.3.0 beside 14 of f9d3ab03 under rules 7, with a busy register, a cut and restarts.
All twelve promises that it tested held. What only a fleet of hundreds sends was checked by reading.
