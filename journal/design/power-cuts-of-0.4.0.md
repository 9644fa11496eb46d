# Power cuts of 0.4.0

**The question**, written before any machine was borrowed: does a power cut lose a saved update, an accepted proposal or a final decision, or convict anyone?
Since [the last trial](beyond-one-machine.md#the-power-cut), a node saves its own writes without waiting for other members' telemetry, and both logs have new records.

One machine can't say, because `kill -9` keeps the page cache. The least that can is the same as last time: 28 nodes, so that they use the grid, on seven one-core machines, and the clients on an eighth.

## The answer

`power-cut`, seed 644907, on a release build of 8c5a6d1c: real processes on virtual machines, 200 ms apart, one run. In 330 s the power failed for one machine, for two, for three, and five times for all seven,
once 3 s after they had started. **Of 3,089 accepted proposals none was lost, and nor was any saved update**, at 4,528 a second. No entry changed, and nobody was accused. Eleven promises held, and nine had no cause. The longest wait was 26.0 s.

**The control.** We made `fsync` and `fdatasync` do nothing once the load was running, and cut the power once. Five promises broke: 35,835 wrong values, 119 positions with two entries, and 15 accepted proposals that were never ordered.

**A first control gave no verdict.** It made flushes do nothing from each node's first start. After the cut the node whose log we read took its disk for empty and would not vote, and no node was live again. We stopped that run after 260 s.

These cuts drop unflushed writes, and tear no block. It all took 3 core-hours.
