# A fade among 2,000

## The questions

[2,000 nodes collapsed when a third of their links faded](two-thousand.md#the-fade), and did not recover. These questions were written before any machine was borrowed.

| Question | Why the development machine can't say | The least that can |
|---|---|---|
| Which changes break the feedback, and does `two-thousand` then survive its fade? | A simulated model of 480 shows the feedback, but slows down and does not collapse. 2,000 nodes need over 100 cores. | 40 machines of eight cores, and one for the clients |
| What do `steady`, `thousand` and `two-thousand` cost on the final code, and is it slower than 4959347a at 480 and 1,000? | It is shared, and has no room for over 120 nodes. | The same machines, in turn |
| Does `three-days-dark` keep its budget of traffic? Are memory and processor flat with age? | The first takes 110 GB of disk. The second needs an hour of quiet. | Ten of those machines; three of them |

## The answer

**2,000 nodes now go on deciding through the fade, and recover from it. They miss the goal of 15 s by far.** The code is 3f5dea91, in a plain release build. All figures are of real processes, on virtual machines of eight cores with 48 or 50 nodes each.
**The lab marks every run here invalid but the run for age**, since some machines' link emulators were over 20 ms late. The machines' hosts stole a tenth to a quarter of their time on average.

### `two-thousand`, seed 48120559

| | Calm | Fade | The 30 s after it |
|---|---|---|---|
| p50 / p99 to final, s | 9.0 / 19.5 | 17.8 / 63.1 | 14.3 / 21.8 |
| Live nodes, at looks 10 or 20 s apart | About 1,820 to 1,890 | 1,627 at the least | 1,650 to 1,760 |

All 12 promises that the lab tested held, no proposal was missed, and the fleet settled in 705 s, with a period of 600. In the calm a node sent 1,130 kbit/s, took 0.092 of a core and had at most 183 MB. The worst emulator was 257 ms late.

Every node held the whole order 80 s after the fade. But about 200 stayed out of live for five minutes more, with no load, and all were live only after about seven.
**In the calm, 110 to 180 nodes were not live, and the p50 was over 8 s. [The earlier run](two-thousand.md) had all live, at 6.6 s.** The nodes are probably vessels, whose nonces are carried too late when rounds are slow. That was not traced.
Runs 1 and 2 below, early on the same machines, had 7.3 s and nearly all live. The machines are the likely cause. Straight afterwards, 2f9a5322 played the first 50 s of the same seed on them. After 40 s it had 1,915 live at a p50 of 8.1 s, where this code had 1,907 at 8.3.
That run was too short for a p99, so the calm's 19.5 s, against the earlier 9.5, is not fully explained.

### Beside 4959347a

Each pair ran in turn on the same machines, the old build first, each with its own lab. All 11 promises that the lab tested held in each run.

| Scenario, seed | Build | p50 / p99 to final, s | kbit/s out | Cores | Most MB | Cores stolen |
|---|---|---|---|---|---|---|
| `steady`, 83110427 | 4959347a | 4.7 / 12.4 | 735 | .071 | 127 | 17.5 of 80 |
| | 3f5dea91 | 4.5 / 7.7 | 703 | .055 | 114 | 18.5 |
| `steady`, 60417733 | 4959347a | 4.5 / 5.8 | 706 | .066 | 129 | 12.8 |
| | 3f5dea91 | 4.0 / 4.9 | 619 | .046 | 110 | 10.4 |
| `thousand`, 83110427 | 4959347a | 6.9 / 12.0 | 959 | .088 | 146 | 18.4 of 160 |
| | 3f5dea91 | 5.1 / 7.2 | 806 | .059 | 126 | 18.5 |
| `thousand`, 60417733 | 4959347a | 6.5 / 13.7 | 991 | .091 | 152 | 11.9 |
| | 3f5dea91 | 5.1 / 6.7 | 801 | .058 | 128 | 18.7 |

So there is no regression at either size. These gains are of the whole release. This page's changes alone, as first written, were played for 180 s among 1,000 beside 2f9a5322 on other machines, with seed 5550101: 5.7 / 7.4 s for 5.6 / 8.5, at the same traffic and processor.

### Faults

| Scenario, seed | Result |
|---|---|
| `fade-third` among 1,000, 2290517 | All 11 promises held, and 933 or more were live. p50 / p99 was 8.2 / 30.8 s in the fade, and 7.0 / 17.3 in the 30 s after it. |
| `hangover` among 480, 7719045 | All 13 promises held, with all six goals. Its p99s were 5.0, 6.1 and 6.3 s, for goals of 7.3. In the squall the p99 was 20.8 s. |
| `three-days-dark`, 1 | **It fails on two checks.** The worst half minute had a mean of 1,320 kbit/s and 1,927 at the busiest, for 1,200 and 1,700, which is as before. The cause was not traced. |

The second check was *one observed state*. The vessel on 128 kbit/s was 315 authors behind at the last write, and one behind when its 180 s were over. One platform, which had agreed for 150 s, lacked a write of the last 12 s, and agreed a second after the end.
No saved update was lost. Those who stayed had a p99 of 14.5 s for two minutes and 17.6 s later, with 38.4 s in the phase `after`. The last returning node was live after 16.2 s. One emulator was 125 ms late.

### Age

`steady` with 120 nodes for 61 minutes, seed 918273, on three machines of six cores. The build had this page's changes as first written. The run is valid, all 11 promises held, and its p99 was 4.45 s.

| Minutes | 2 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| The mean node's MB | 76 | 96.6 | 98.8 | 100.0 | 101.2 | 102.5 |
| Its ms of processor a second, on two of the machines | 46 | 45.1 | 45.1 | 46.0 | 45.6 | 45.3 |

**Processor is flat. Memory is not:** it still rose by about 1.2 MB in each ten minutes, on the heap or in other anonymous memory. Whether that ends is not known. The third machine fell from 65 to 53 ms.

### Cost

The borrowed machines took about 620 core-hours. By a rough count, 60 of those went on runs that were left playing while a build was awaited.

## What fed the collapse

The earlier account blamed the cost of answering wants. That was a symptom. [Counters and switches](a-fade-among-two-thousand.patch), on ebdeca7a, showed four causes among 2,000 real nodes.

1. **Totals of totals.** A node added each total that it was sent to the lines of its next check, and added several of its checks to answer a want. Totals overlap, so each hop counted the members more often. The answers that waited for room averaged 26 kB.
2. **An honest total passed for a forgery.** A check whose total was beyond the limits of an aggregate failed, and the failure was put down to a line on trust. The node was then wary for an hour, so all its relays checked their lines: five or six checks a second for a calm's 1.6.
   That explains why the fleet stayed slow after a fade. It happened in all three runs without the cure, with no liar. The counters showed the wariness. That the limit on length caused it was inferred, from checks of 130 parts.
3. **Slow members passed for loners.** A fade gave a round 30 to 60 bodies, and 50 were enough to set the loners aside. Up to 480 members were then passed over, though the quorum needed them. Within 30 s, wants for lists and payload blocks rose from 1.2 to 4.8 a second, checks from 2 to 5, and no node was live.
4. **A list came with its total.** In a dear round the answer to a want for a list had the list's whole total, so it waited for credit behind other traffic, and was asked for again.

## What was changed

| Switch | Change | Acts | What is known of its own gain |
|---|---|---|---|
| | Keep each total and encoded line for the next asker, and encode an answer once. | Always | A quarter to a half of the totals were found ready. With the changes below, serving wants was 1.4% of the voting thread's samples, where it had been 45% of its time. |
| | Split a total that is too long, and blame nobody. | Always | The first run with it was the first in which some nodes were live at every look. |
| | A light peer counts the lines of an awaited answer as no flood. | Always | A unit test only |
| `j` | Add no thick total to another. | Over 512 | With `e` and `n`, the answers that were made and then put off fell from 140 kbit/s to under 15. |
| `e` | Send a list without its total. | Over 512 | Answers to wants for events fell from 76 to 8 kbit/s, in the run that also had no loners. |
| `p` | Count only shunners as a pack of loners, and allow more bodies. | Over 512 | Switching loners off in the middle of the first run's collapse brought 1,463 nodes back to live within 40 s, though the fade also ended in that time. |
| `u` | Round signed time up to 2 or 4 s in slow rounds. | Over 512 | **Not measured alone.** A round still had five to seven different times. |
| `b` | Sign no proposal block while rounds take over 2.2 s. | Over 512 | In a fade with the proposal window closed, a round had 3 or 4 sets of payload blocks for 11, and no outage. That fade also had `d`, `m` and `h`. |
| `d`, `m` | Ask for one list's latecomers at a time, and in slow rounds only after the next round's lines. | Over 512 | The calm had 1.4 such wants a second with them, and 2.1 without. Its p50 was 7.3 s in both runs with them and 8.5 in both without, which is why they were added. But the final run had them, and 8 to 9.5 s. |
| `s`, `q`, `w`, `h`, `f` | Ask fewer neighbours, less often, for less. Answer only what completes a quorum. | Over 512 | Not measured alone |
| `r`, `k` | Repeat a line, and check a round, less often each time. | Over 512 | Not measured alone |

Nothing that acts only above 512 members has a story in the simulator, since a fleet of that size takes many minutes. `overlapping`, `forkers` and `minglers` at 480 were therefore not expected to gain, and were not run.

### Why a coarser time is safe

A voter still never signs a time before its clock, so it meets no deadline that has passed. Its time can be up to four seconds ahead, where it was one, so a proposal can expire three seconds early. Freshness rests on nonces and uses no signed time.
A node of wire 10 reads any time, and its deadlines fall on whole seconds, of which multiples of four are some. No mixed fleet of over 512 was run.

**The first version had two faults, which a second reader found within minutes.** An idle fleet's rounds take 3 s, so it always rounds to four. A voter with no wall clock follows the median when that is 2 s ahead, so a fleet of such voters would have gained 20 minutes an hour.
The steady clock now takes three seconds off a large fleet's median. And a node that answered only with a quorum would have starved a torn grid in a stall, so partial answers resume after 8 s.

## The runs

Each had 2,000 real nodes on 40 virtual machines of eight cores, with the load of `two-thousand`. After 50 s a third of the links faded for 120 s, and did so again every 210 s. None was played to its end, so none checked a promise.
The machines' hosts stole from none to half of their time, and which machines suffered changed from minute to minute. So the differences between runs are partly the machines'.

| Run | Seed | Switches | Calm p50, s | In the fade | After the fade |
|---|---|---|---|---|---|
| 1 | 777001 | `urqsfgmdwh`, and `l` (no loners) once it had collapsed | 7.4 | 1,640 live at a p50 of 18 s for a minute, then none | 1,870 live after 90 s, at 16 s. Wary from then on. Two more fades each had outages. |
| 2 | 777002 | Those, with `ejknp` | 7.3 | 1,620 live at 18 s, with two outages of about 10 s | 1,735 live after 40 s, at 23 s. Wary. |
| 3 | 777003 | `usqfejklwr`, and `dmh` late in the first fade | 8 to 9.8 | One outage, and a p50 of 35 s. None in the second fade, at 25 s. | 1,890 live after 90 s, at 17 s. Wary. |
| 4 | 777004 | The change as first written, without `b`, `d`, `m` and `h` | 8.5 | Never under 1,016 live, at 18 to 31 s, in two fades | 1,880 live after 40 s, at 12 to 14 s |

### The simulator as a scale model

`measure --nodes 480 --rate-percent 60 --cores 0.04 --fade 0.33 --kbit 200-450 --burst-loss 0.03`, with metered vessels, and with each node's true processor time added to its prices. One run each, simulated, and not repeatable exactly.

| Switches | In the fade: p50 / p99, s | A round, s | Bodies | After it: p50 / p99, s |
|---|---|---|---|---|
| None | 16.8 / 40.5 | 2.86 | 46 | 11.8 / 22.8 |
| `urqs` | 12.4 / 33.5 | 2.22 | 30 | 9.8 / 17.8 |
| `urqsfgmdwh` | 13.8 / 31.4 | 2.50 | 26 | 9.9 / 19.8 |
| and `l` | 14.1 / 33.5 | 2.50 | 25 | 8.4 / 14.6 |
| and `b` in its place | 14.3 / 30.6 | 2.33 | 41 | 11.1 / 17.1 |

The model showed the slowing, and none of the first two causes, which need sets of 250 bytes. A run took ten minutes, and the real fleet answered in five. It suggests that `urqs` would help a starved fleet of 480 too. That was not tried on real nodes.

## What lost

| Tried | Result |
|---|---|
| `n`: every few checks, check all the round's terms again, so that one lean total lists the whole round | The totals still counted members three or four times, since rows, columns and their versions overlap. It ran once or twice a second, doubled the keys that were added, and left the machines no idle time. Fewer nodes fell behind with it, 1% for 8%. |
| Making room on the link | Not tried. In a fade a node sends 200 to 260 kbit/s of lines, and a faded node still takes both its rows and its columns. Flooded nonces take 24 kbit/s even in a calm. |
