# Beyond one machine: a power cut, 2,000 nodes, and 480 with processor to spare

## The questions

They were written before any machine was borrowed. [480 nodes take 23 to 31 of one machine's 32 cores](lists-at-480.md), so it can answer none of them.

| Question | Why one machine can't say | The least that can |
|---|---|---|
| Does a power cut lose a saved update, an accepted proposal or a final decision, or convict anyone? The logs have changed since [the last](a-plain-log-and-sqlite.md#real-power-loss). | `kill -9` keeps the page cache. | 28 nodes, so that they use the grid, on seven one-core machines. |
| How much of the 19 to 114 s of `overlapping`, `rush`, `forkers` and `leo` is the design's? | Each kept 30 cores busy. | Ten machines of eight cores: 2.5 times the processor. |
| What do 1,000 and 2,000 nodes cost in time, processor, memory and bytes, beside 480? Does a grid of two dimensions collapse at 2,000 in a fade, as its model does? | They need over 60 and 120 cores. | 20 and 40 such machines, at 50 nodes each. |
| Does `three-days-dark` hold at 480? | Its disks take 110 GB. | Eight such machines, for 35 minutes. |

One more was written after 2,000 had collapsed in a calm: **which of bids, vessels with a budget and telemetry brings it down?**
The simulator had not founded 2,000 after four minutes on our crowded machine. It takes the same 40 machines for ten minutes, and a build whose settings change during the run.
