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

## The answers

All are real processes of f7e1ea2f unless said, one run each, with 48 to 50 nodes on a virtual machine of eight cores and the clients on another.
The machines' speeds differ, up to 7% of their time was stolen, and their traffic went through tunnels with an MTU of 1,500. Times are seconds.
It took 294 core-hours. About 50 of those were wasted on machines that we held after their runs had ended.

**The first trial found a fault in the lab.** Nodes that shared a machine met by mDNS on its other interfaces, and bypassed the emulator.
All runs below but the power cut's had `lans = []`, which the lab now sets (87874726).

### The power cut

`power-cut`, seed 771204: 28 nodes on seven machines, 200 ms apart. In 330 s the power failed for one machine, for two, for three, and five times for all seven,
once 3 s after they had started. **Of 3,075 accepted proposals and 144,146 saved batches none was lost**, no entry changed, and nobody was accused. Eleven promises held.
The longest wait was 24.6 s. As a control we made `fsync` do nothing and cut the power once: five promises broke, with 165,312 wrong values.
These cuts drop unflushed writes, and tear no block.

### 480 and 1,000

*Final* is p50 / p99 at the proposer, and *last* the last node's p99. *One machine* is the p99 of the same seed on [32 cores](lists-at-480.md), of a somewhat earlier commit.
All were valid, and every promise that they test held.

| Scenario, seed | Phase | Final | Last | Bodies | Cores | kbit/s out | Most MB | One machine |
|---|---|---|---|---|---|---|---|---|
| `steady` 2394661501 | | 3.9 / 4.8 | 5.2 | 3 / 7 | .044 | 686 | 90 | |
| `thousand` 3617749042 | | 4.9 / 6.2 | 6.7 | 4 / 13 | .057 | 872 | 113 | |
| `leo` 33342797 | | 1.3 / 4.9 | 7.1 | 2 / 9 | .103 | 1,172 | 95 | 24.0 |
| `rush` 596425480 | steady | 4.1 / 5.7 | 5.9 | 4 / 10 | .051 | 978 | 62 | 10.8 |
| | rush | 5.6 / 6.3 | 6.6 | 3 / 6 | .056 | 826 | 98 | 19.4 |
| | after | 5.0 / 5.7 | 5.8 | 3 / 5 | .044 | 627 | 100 | 13.9 |
| `forkers` 1729219041 | steady | 4.2 / 10.0 | 10.4 | 3 / 8 | .056 | 982 | 62 | 45.7 |
| | forking | 5.5 / 21.7 | 22.4 | 5 / 31 | .068 | 906 | 78 | 61.3 |
| | after | 3.8 / 5.3 | 5.4 | 4 / 6 | .057 | 666 | 82 | 10.5 |
| `overlapping` 34952855 | calm | 4.1 / 5.8 | 7.3 | 3 / 6 | .051 | 918 | 67 | 8.1 |
| | overlapping | 10.6 / 37.8 | 63.7 | 32 / 119 | .075 | 961 | 108 | 98.1 |
| | after | 6.9 / 14.5 | 15.2 | 14 / 136 | .092 | 1,403 | 116 | 164.8 |
| `fade-third` 1692511415 | calm | 4.0 / 4.9 | 6.2 | 3 / 7 | .049 | 846 | 72 | 6.2 |
| | faded | 5.2 / 10.5 | 41.7 | 11 / 49 | .060 | 733 | 96 | 10.1 |
| | clear | 5.4 / 6.5 | 7.0 | 5 / 20 | .053 | 865 | 98 | 6.4 |

So `rush` and `leo` were mostly measuring the shortage of processor, though `leo` takes more than a gateway's 0.06 when it can. The forkers were expelled in 21 s.
A third of the figures of `forkers` and `overlapping` is the design's, and all of the fade's. The fade's last node was far worse here than on one machine, where it took 12.5 s. We did not trace that.

### Farms at 480: invalid, and two checks broken

`farms`, seed 1991765024. Two emulators lagged 20 and 22 ms, so the times are **invalid**.

| Phase | Final | Last | Cores | kbit/s out | A vessel's GB a month, GB written a day, cores |
|---|---|---|---|---|---|
| warm-up | 4.1 / 7.0 | 7.5 | .053 | 712 | 80, 2.2, .029 |
| calm | 4.0 / 6.5 | 9.5 | .051 | 455 | 56, 2.0, .029 |
| faded | 6.7 / 30.2 | 80.9 | .074 | 934 | 167, 5.2, .057 |
| clear | 5.1 / 20.7 | 22.4 | .076 | 1,102 | 225, 5.8, .058 |

The calm is shorter than a period, so its bytes may leave out the period's patches. In the fade a vessel's bytes tripled.

***Saved updates survive* and *one observed state* broke.** 900 s after the last write, with a period of 600, v009 lacked the last 11 s of v029's writes. It was fetching nothing,
and its digest had stood for 275 s. The other 479 agreed. We guess that its one patch came from a feed that was itself behind. It is open.

### Three days dark: three checks broken

Seed 1, valid, on ten machines of six cores. At one look during the return they were 70 to 99% busy, and one had 39% stolen, so the times are partly theirs.

| | Goal | Now | [The old rounds](three-days-dark.md), 6d2f0a7 |
|---|---|---|---|
| The last of 148 is live | 30 | 16.1 | 26 |
| p99 among those who stayed, for two minutes; later | 7.7, which is 1.5 times calm | **10.8; 12.8** | 5.9 |
| Final: apart, rejoin, after, history | | 4.2 / 5.1, 6.1 / 11.8, 8.1 / 19.8, 5.2 / 13.9 | |
| The backlog of 6,000 is ordered | | 472 | 181 |
| All observed state is held: ordinary, brief and thin links | 300 | 58, **352**, **1,088** | 103, 194, 171 |
| The whole order is held | 1 h | 27 minutes at the median. Twelve had not finished, and were on course for 39. | 19 minutes |
| kbit/s in the worst half minute, mean / busiest | 1,200 / 1,700 | **1,294 / 1,935** | 1,100 / 1,470 |
| Most MB | | 213 | 82 |

*Traffic within its budget* broke. So did the two checks of observed state: the vessel on 128 kbit/s was still fetching 236 authors when its 180 s were over. No key differed where both held its author's last batch.
Every check of the order, the lockouts and the backlog held.

### 2,000 collapses in a calm

`two-thousand`, seed 3667762251, on 40 machines. After two minutes with no load only 1,828 were live. Under load the p50 was 12 s at first and 28 after a minute, and at 150 s no node was live, a minute before the fade.
By 310 s a round had 280 bodies, every machine was full, and the largest node on each had 213 to 262 MB. We stopped it there, so **no promise was checked at 2,000**.
About 30% of one machine was making sets of members, which over 512 are on the heap. e12bcb99 does the busiest of that in place. Its gain alone was not measured.

The second run, seed 2871140553, had that change, no budgets, no bids, a candidacy's margin of 1.3, and [counters](settings-during-a-run.patch). Our time ran out at 300 s, so it has no report either.
Its p50s are of each ten seconds, and its bytes are the means of one machine's platforms.

| From | What changed | Live | p50 | Bodies | kbit/s sent: lines, answers, **exhibits** |
|---|---|---|---|---|---|
| 0 s | Decisions alone | 2,000 | 8 to 9 | 12 | 150, 60, **40 to 65** |
| 50 s | 5,000 updates a second | 1,991 or more | 9 to 16 | 22 to 26 | 200, 170 to 350, **rising to 465** |
| 100 s | 20,000 | 1,980 or more | 12 to 19 | 16 to 32 | 200, 140, **850** |
| 200 s | Bids, with a margin of 0.5 | 1,799 or more | 14 to 25 | 26 to 42 | 230, 150, **820** |
| 280 s | No bids, and vessels lean, as with a budget | 37 at one look | 30 | 49 | 500, 180, **750** |

We had guessed that bids were the cause, and they are not the first. **Exhibits took over half of the uplink's traffic, in a fleet with no liar.** By their lane they are the answers to
offers of orphans (`rounds/forks/rumours.rs`), of about 30 kB each. Our reading is that telemetry's queues make latecomers, and that a want for one is answered with whole totals when
its terms won't do. A total has a set of up to 250 bytes for each body and each layer, so it grows as members times bodies. That class goes ahead of telemetry, which fell to 100 to 200 kbit/s.
The changes came one after another in a fleet that was already slipping, so the last two rows don't show their own effects.

## The goals

| Goal | Measured | Floor, and what would reach it. None of this was tried unless said. |
|---|---|---|
| Cores at 480: 0.035; 0.025 with its own farm | .044; .051 for the fleet and .029 for a vessel, on slower machines | A platform takes live whatever it relays, which was 196 of 480 authors at the one we watched, so farms save it little. An idle fleet takes .032. That must fall first. |
| A vessel: 50 GB a month; 10 when idle | 56; 11 (`idle-vessels`, 5c51c525, on one machine) | Some 110 of its 170 kbit/s are telemetry, mostly 95 bulletins a second of urgent keys, whose signatures alone are 8 GB. A longer wait between an author's bulletins would do it. |
| That vessel writes 2 GB a day | 2.0 in a calm, 5.2 in a fade | |
| p99 on 0.06 of a core with its own farm | Not run | |
| Three days dark | Live in time, and the rest missed | The old rounds met it on the same links. History needs a lower ceiling on its servers' uplinks, and the thin vessel more room beside its rounds. |
| p99 at 1,000: 1.2 times that of 480 | 1.30 | The model gives 1.09. Rounds take 1.05 s, and two hops 0.6. Lines of 29 take longer to send and to gather than lines of 20. |
| At 2,000: 1.4 times; 10 s in a fade; 1.5 times the bytes; 256 MB | Collapsed. With no bids and no telemetry the p50 is twice that of 480. | See below. |
| Simulate 5,000 | Not run | 2,000 held 8.5 GB before it was founded, and got a minute of processor in four. Memory grows about as the square, so 5,000 would want over 50 GB. |

**What limits the next doubling**, in the order that we would take them:

1. Answers to offers of orphans. Give them a fixed small share of the link, and never answer for one beat with a total.
2. Bodies. Even with no load 2,000 have twelve, where 1,000 under load have four, since a list or candidacy takes some tenths of a second to leave for 82 relays. Waits and margins must grow with that.
3. A lean guest's pace of about 200 kbit/s, which such totals fill. The vessel that we watched was outrun before there was any load.
4. Then the grid. Nodes had 100 links and sent 400 to 600 packets a second. Only three dimensions make lines shorter.
