# Fewer packets, and no scan in a turn

**The problem.** Among 480 real nodes the voting thread took 28 ms of each second, and about 19 of that was not BLS. A node sent 223 to 233 packets a second, 56 of them under 64 bytes,
and was switched in 140 times. The goals were 140 packets, 70 wake-ups and half the processor. **These changes alone meet none of those goals.**

Unless marked, figures are of real processes, one run each, on a 32-core machine whose load average was 60 to 280. Counts are sound there, and times are not.

## What the profile showed

It is flat. Of the voting thread's samples outside BLS, among 40 nodes: the node's tick 38%, transmitting 20% (the kernel's part 9%), receiving 16%, the node's handling of messages 8%, and sleeping and waking 8%.
No function but the allocator and copying has 2%. Three quarters of the allocator's fast path is one load, of the next free block, so the cost is cold caches more than instructions.

## Packets

[The switches](packets-switches.patch) made these runs from one build.

| Packets a second | Calm, 100 nodes, 25 links | Idle but for reads, 40 nodes, 24 links |
|---|---|---|
| Before | 153 | 71 |
| An acknowledgement waits 520 ms for data, and not 220 | 128 | 67 |
| and a summary rides on any packet that is leaving | 128, on a machine so full that telemetry fell behind and sent a tenth more bytes | 61 |

So the later acknowledgement is the gain under load, and riding is shown only when idle. We could not measure the processor that either saves.

**What the later acknowledgement costs.** Two real transports on a test's clock, 600 ms apart, each send twice a second, and 1,000 requests go on the reliable lane.

| Loss each way | Wait | Packets a second | A request's p95 / p99, s |
|---|---|---|---|
| 0.5% | 220 ms | 3.51 | 0.32 / 0.32 |
| | 520 ms | 2.89 | 0.32 / 0.32 |
| 6% | 220 ms | 3.58 | 1.16 / 1.82 |
| | 520 ms | 3.01 | 1.36 / 2.04 |

A lost request is 0.2 s later, and the measured round trip stays at 600 ms. Beats and sums are datagrams, which no acknowledgement affects. The simulator does not model this wait.

Two fleets of 36 then ran side by side. A third of the links faded to 400-900 kbit/s with 3% burst loss for 100 s, and two vessels had 128 kbit/s down and 64 up.

| In the fade | Packets a second | To final, p50 / p99, s | Updates' age, p50 / p99, s | A thin vessel's own verdict, p99, s |
|---|---|---|---|---|
| Before | 146 | 3.8 / 5.9 | 0.9 / 15 | 21 |
| With both changes | 122 | 3.9 / 6.3 | 0.9 / 45 | 12 |

One pair can't say whether the older updates are the change's doing, and two more pairs were invalid on an overloaded machine. [Later runs](dozing-between-rounds.md#do-later-acknowledgements-age-telemetry) found no such cost.
In both fleets the thin vessels were still fetching telemetry when the lab's 40 s to settle ended, which failed its two checks of observed state.

A peer of 0.3.0 allows only 300 ms, and would count the rest into its round trip, so it still gets the short wait. We allow it 600 ms too, so a lost last packet is resent later on those links as well. QUIC allows no wait longer than the round trip, so low orbits gain nothing.

**Summaries are no rarer.** A node suspects a cut when several neighbours are silent for 1,050 ms, so a link must speak every 0.9 s. The transport now tells the node which peers get a packet in this tick anyway.
The simulator's datagrams draw no acknowledgements, so it does not use that input.

**Not built: telemetry that waits for a round's packets.** It is the only way that we see to 140 packets among 480. But a round's burst would grow from about 6 kB to 27, and from 25 ms of the uplink to 110, on each of eight hops (reckoned).

## Scans

| Was done | Now |
|---|---|
| Each tick weighed the routes against the roster, and added up its weights for the quorum. The mesh did so again, and so did each read. | The view's table of weights does it in a few words. The mesh weighs when routes change. |
| The informed peers and the listeners were collected from all links, several times a tick. The grid's partners were worked out eight times a second. | They are kept, and change with the link or the roster. |
| For each packet, the shaper searched all peers in each class. Each tick took two exponentials for each link. | It visits only peers with a backlog, and compares credits as integers first. |
| Each link's round trip went to the node four times a second. | It goes when it has moved by a thirty-second. |
| Nine chores of the API each had a timer, and the network's thread woke four times a second. | The chores count from one instant. With no LAN, that thread waits for the kernel. |
| A tick woke the archive, the API and telemetry before it sent its packets. | They are woken afterwards. |

Together, by lot within one fleet of 120, the voting thread of 47 platforms took **20.0 ms, against 20.7** at 58 others. Switches of the process went from 145 to 140 a second, most of them for the lab's own clients.
That is a small gain, and we did not separate its parts. A roster of 120 is short, and the profile of 480 had about 1 ms in these functions.

A report is now dated as its packet leaves, and not as the turn's sending begins. Among 480 starved nodes, 100 of 330 had taken their links for faded. That a wait for the processor passed for a queue is our guess at the cause.

**The tick stays,** though a resting node [now skips most of its work](dozing-between-rounds.md). A node whose parts each name their next deadline could sleep through most of an idle second. But every missed deadline would be a stall, and under load nearly every tick has a packet to read.
We also left `recvmmsg` and `sendmmsg`: all of receiving is 0.5 ms, and sending is paid for each packet inside the kernel.

## The test that counts

`turn_cost.rs` runs the real program under callgrind, among 64 members and among 512, with the same three neighbours. It charges each instruction to the nearest function of ours, and fails if one that runs twice a second
takes over 250 more instructions a second for each member. The old `sessions::listers` takes 45,000, and is a planted bug. The test at once found a walk over all partners in `Mesh::tick`, of 440.

- Counting allocations would miss a loop that allocates nothing, and virtual machines lack the processor's counters.
- Inclusive costs failed: a checkpoint, which must hash the roster, made every function above it seem to scan.
- Under valgrind, `rustix` crashed in its first reading of the clock, until it took the auxiliary vector from the C library.
- The replica of observed state still looks at every author in each turn, for about 1,900 in all. It has a limit of its own.

## Among 480

With all of this release's other changes, which also add packets, one run each on one quiet host gave:

| In the calm | 0.3.0 | Now |
|---|---|---|
| Packets a second | 229 | 213 |
| The voting thread, ms of a second | 30.6 | 27.2 |

Most of that 3.4 ms is likely BLS. Between two profiles on different hosts, the mesh fell from 0.70 ms to 0.41, and the shaper stayed at 1.1. Nodes that took their links for faded in the return went from 104 of 330 to 4, but those nodes were less starved too.

## What to try next

A thread's cache of freed blocks, last in and first out, might save most of the allocator's 2.8 ms among 480. It needs `unsafe` or another allocator, and tcmalloc [once gained 2%](where-the-cpu-goes.md).
