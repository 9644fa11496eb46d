# A longer backlog

**The problem.** Telemetry took 13 to 18 ms of a calm node's second among 480 real nodes, and the limit is about 4. [Merging for less](merging-for-less.md) had found no gain in a longer backlog.

Figures are from `cargo bench -p tidewatch-observed --bench processor`, on a machine with a load of 50 to 70, unless they say otherwise. Only figures in one row ran side by side, once each.

## Why a longer backlog had gained nothing

Each write to a shared register opened every waiting run that changed that register. A node makes one such write in ten seconds, so few runs ever waited longer.
But a value needs to have seen only what it can't outrank by date. A node now reads each run's dates as it comes, for 0.15 ms a second, and a value or an insertion opens only the runs that are dated ahead of it. A removal still opens all that change its key.

| | Runs opened a second | ms a second, 30 to 120 s | The first read of every key, ms |
|---|---|---|---|
| Four pushes → twelve, with the dates | 44 → 27 | 5.5 → 4.8 | 20 → 51 |
| Four pushes → **ten**, and numbers copied with no arithmetic. The machine was busier. | 44 → 30 | 7.8 → 6.4 | 28 → 52 |

So it is a sixth less, and not half. Both sides already had [crowds](a-crowd-outranks-by-date.md). The read is at its limit of 50 ms on a busy machine. Copying numbers was not measured by itself: it was 3% of the profile.

Each author has its own moment in the cycle, so the nodes of a fleet that started together don't all open their runs at once. The cycle is ten pushes at any size. So by arithmetic a node opens 30 runs a second among 480 and 47 among 2,000, of the 150 and 333 that come.

## What a longer wait would have weakened

| Hazard | Cure |
|---|---|
| A feed forges an author's runs, and a read shows a value that is 30 s old as current. | Runs that waited and are then not taken count as a claim from when they came. The value is `delayed` in that very read. |
| A feed passes on true runs, but late. | The runs' dates make their author quiet as soon as opened ones would. |
| The node polls for roll calls and acknowledgements in its plain view. | A run with a text of over 128 bytes never waits. These now come sooner than before. |
| The digest settles 30 s after the last write. | A quiet author's runs are opened, so it settles after 10 s. |

Three things still go by the plain view, which can be 30 s late among 480 and 60 s among 1,000. They are the request for health reports, the pollers' datings of declarations, and an export's wait for authors to settle.
A review found the last two. Each errs on the safe side. The cure is to open a run that writes a key of the node's own, which begins with `$`, in place of going by a text's length.

## Before a node has caught up

`busy-register` ran once with those changes on 480 real nodes, on ten machines. Telemetry's two threads took **17.0 ms in its first 30 s, and 8.4 ms in its last 30 s,** under the same load. The hosts stole a quarter of the processor, and the lab called the run invalid.
A profile among forkers showed why: the nodes had yet to catch up, and such a node had no backlog. After a founding of 480 that lasts for 20 s or more, since each node must hear each neighbour twice, and the benchmark's calm begins just then.
The backlog now works from the start, except for the authors of which a witness has claimed more. In a simulated fleet of four that opens under half as many runs, and catches up no later. Keys are also new in those first seconds, so some of the difference will stay.

## Relaying unmerged

We did not build it. Every neighbour's runs are relayed, and those are 16 of the 30 that are opened. Each must have its signature checked before it is passed on, which is half of what opening costs beside the updates.
The updates must be folded within a cycle anyway, or a read would wait too long. So by arithmetic it saves under 0.4 ms, for 32 more bytes in each run.

## What is left

| Of 4.8 ms | % |
|---|---|
| Folding updates and hashing pages | 28 |
| Signatures | 15 |
| New keys | 11 |
| Reading the mail and its dates, and sorting the backlog | 11 |
| This node's own writes, mostly looking up a shared key in every author | 10 |
| The rest of a turn, of which pushes are half | 12 |
| Admitting, logging, publishing and the rest | 13 |

The cost now follows updates, at about 0.4 µs each, and no line is large. Each turn still walks three tables with a row for each author.
Among 2,000 real nodes with farms, the replica's thread took 26 to 28 ms, and half of its bytes were bulletins. Those have no backlog.

## A thin link's pace

A node fetches at no more than half of its downlink. In the story of a burst beside 128 kbit/s, the thin node agreed after 650 s. With three quarters it took 480 s, and with all that is spare 515. Those are one simulated run each.
We left it at half. The same rule holds in a fade, where we had no time to measure what the change costs decisions. At three quarters, 20 stories of thin links passed, one known failure did not fail, and 17 were not run. It is one line, in `bits_s` of `replica/fetching.rs`.
