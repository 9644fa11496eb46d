# Time to fill a packet

> *Superseded* by [sums along a grid](sums-along-a-grid.md).

**The problem.** With decisions alone, a node at 1,000 sent 397 kbit/s, and one at 250 sent 262. That is 1.51 times as much, where 1.5 is allowed.

| Option | |
|---|---|
| Fewer bytes in each event | Of about 104, the signature is 64, and the rest of the event about 8. Any saving helps the small fleet nearly as much, so the ratio stays. Not built. |
| Slower rounds at 1,000 | 6% slower would cost about 0.5 s to final. Not built. |
| **Fuller packets at 1,000** | A round there takes 2.1 s for its bytes' sake, and the network needs far less. Waiting for company then delays only a proposal's last crossing. |

**What we chose.** An event lingers for a seventh of the time by which the period exceeds two round trips, up to 120 ms, on top of the usual tenth of a round trip. That is nothing
more at 480 on geo. It first went by the size of a round (22f3141), which did nothing for leo, where rounds have time to spare too.

At 1,000 a proposal also waits longer for a carrier than the 1.5 s after which it counts as overdue, so nearly every one was offered to every neighbour. Heavy rounds now wait 2 s more.

Real processes, one short run each, from 30 s after the fleet was live:

| | Machines | kbit/s out | Packets a second | p99 to final, s |
|---|---|---|---|---|
| 1,000, lingering by size | 10 | 368 | 124 | 8.8 |
| 1,000, lingering by spare time | 8 | 385 | 127 | 9.2 |
| 1,000, and later offers | 8 | 379 | 110 | 9.3 |
| 250 | 2 | 269 | 154 | 3.9 |

The first two rows linger equally long, so their difference is the run's: the eight machines were busier, and the founding took longer to die down. The first 30 s cost 494 to 543 kbit/s
at 1,000, and a run of 300 s includes them. So the later offers' saving is clear in packets, and not in bytes. [The full runs](figures-before-sums.md) give the ratio.

Part of the better ratio is not a gain. The [longer tick](where-the-cpu-goes.md) came with a shorter linger, to keep the time to final, and that added about 3% at 250.

**What failed.** We tried to choose the linger in the simulator. A fleet of 1,000 took 20 GB and 13 minutes for 25 s of load, and those were still disturbed by the founding.
