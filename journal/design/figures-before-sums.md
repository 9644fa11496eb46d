# The figures before sums

These are the last full measurements of the design in which every event went whole to every member, and a node was told its link's rate.
[Sums](sums-along-a-grid.md) and [a measured link](measuring-the-link.md) have replaced both, and [performance.md](../../docs/performance.md) has the
current figures. *The targets* are those that we had then. Every figure is from real processes behind emulated links, under 5,000 updates a
second and 200 decisions a minute unless stated.

The figures are of **6d2f0a7**. Two small fixes followed it: f0729db lets a node ask a vessel for history that nobody else has, and c82a6f3
stops healthy rounds from being taken for torn. [The headline, and the cases that they touch, were then measured again](#after-the-last-fixes).

Unless stated, a fleet was [spread over virtual machines](../../docs/contributing/lab.md#several-machines) of eight cores, with its clients
on one more. Every run was valid, every promise that it tested held, and none was repeated.

**Every limit in the targets is met, with CPU taken as the mean over the nodes.** The busiest node is over that limit.
One run of the [benchmark](#against-the-baseline) showed updates 15.1 s old in a rejoin, where 15 is allowed. Harsher cases than the
targets name miss more, and are under [worse faults](#under-worse-faults).

## Against the targets

Each case has three runs with fresh seeds, and the worst counts. Figures over what must be reached are in bold.

`targets` gives the first ten rows. It lasts 19½ minutes: 300 s *steady*, 30 s each of ten times the *decisions* and the
*updates*, and 60 s *after* them; then 150 nodes are *cut* off (30 s), stay *apart* (270 s) and *rejoin* (90 s); then they are *killed*
(30 s), the fleet goes on *without* them (30 s), and nine more leave *none spare* (300 s). The other rows are from `idle`, `leo`, `geo2`
and the first five minutes of `thousand-lost`.

| p99 seconds to final | Must | Aim | Each run |
|---|---|---|---|
| 480 nodes, at the proposer | 10 | 5 | 4.31, 4.28, 4.27 |
| at every connected node | 12 | 6 | 5.29, 5.17, 5.24 |
| while 150 are cut off | 10 | 6 | 4.76, 4.79, 4.79 |
| while they rejoin | 10 | 6 | 5.19, 5.30, 5.45 |
| the first 30 s after 150 are cut off | 20 | 8 | 5.64, 6.09, 7.85 |
| or killed | 20 | 8 | 5.00, 6.16, 7.00 |
| the 30 s after that, until nine more are killed | 15 | 8 | 7.77, 5.88, 6.00 |
| none to spare | 15 | 8 | 6.11, 6.00, 5.91 |
| ten times the decisions | 12 | 6 | 4.33, 4.35, 4.62 |
| ten times the updates | 12 | 6 | 4.34, 4.28, 4.32 |
| a lone proposal in an idle fleet | 10 | 5 | 4.88, 4.12, 4.60 |
| leo | 3 | 1.5 | 2.45, 2.44, 2.42 |
| geo2 | 20 | 10 | 9.81, 10.03, 12.41 |
| 1,000 nodes | 15 | 10 | 8.81, 8.79, 8.84 |

"At every connected node" lasts until the last of them shows the decision. A phase of 30 s has about 100 proposals, and a run of `idle`
about 20, so their p99 is their worst or nearly. A proposal that a fault catches in flight counts in the phase before it, which is why the
second kill has a row of its own. Over all three runs, the slowest proposal took 8.7 s.

Traffic is in the fuller direction, headers included. The limit on CPU does not say whose it is, so here are both the mean and the busiest.

| At 480 | p99 age of an update, s | kbit/s, mean | busiest | MB, most | Cores, mean | busiest |
|---|---|---|---|---|---|---|
| *Must / aim* | 15 / 5 | 1,200 / 700 | 1,700 / 1,000 | 80 / 40 | 0.05 / 0.025 | 0.05 / 0.025 |
| steady | 4.9, 5.0, 4.9 | 752, 752, 750 | 1,102, 1,073, 1,137 | 55, 55, 53 | 0.037, 0.040, 0.040 | **0.057**, **0.060**, **0.055** |
| decisions | 5.3, 5.0, 5.4 | 856, 858, 859 | 1,325, 1,227, 1,253 | 56, 56, 56 | 0.042, 0.046, 0.043 | **0.061**, **0.066**, **0.060** |
| updates | 10.4, 11.2, 10.9 | 997, 999, 998 | 1,322, 1,297, 1,293 | 58, 59, 58 | 0.043, 0.048, 0.043 | **0.103**, **0.112**, **0.087** |
| after | 7.6, 7.0, 6.5 | 753, 756, 755 | 1,088, 1,078, 1,141 | 58, 58, 58 | 0.036, 0.039, 0.037 | **0.057**, **0.059**, **0.054** |
| cut | 5.7, 6.8, 5.1 | 747, 746, 741 | 1,214, 1,284, 1,233 | 55, 57, 55 | 0.030, 0.033, 0.032 | **0.050**, **0.058**, **0.052** |
| apart | 5.1, 5.1, 5.1 | 644, 642, 644 | 1,053, 1,060, 1,178 | 58, 59, 59 | 0.029, 0.029, 0.029 | 0.048, **0.054**, 0.049 |
| rejoin | 11.9, 12.1, 11.4 | 867, 865, 859 | 1,214, 1,153, 1,226 | 60, 59, 56 | 0.042, 0.043, 0.043 | **0.067**, **0.063**, **0.059** |
| killed | 8.4, 6.6, 8.3 | 988, 977, 976 | 1,225, 1,279, 1,314 | 55, 55, 58 | 0.037, 0.040, 0.040 | **0.051**, **0.063**, **0.056** |
| without | 4.9, 5.1, 4.8 | 895, 887, 893 | 1,118, 1,134, 1,206 | 55, 55, 55 | 0.033, 0.037, 0.036 | 0.046, **0.056**, **0.052** |
| none spare | 5.3, 5.2, 5.0 | 856, 858, 843 | 1,104, 1,096, 1,174 | 59, 59, 57 | 0.033, 0.035, 0.034 | 0.043, **0.055**, **0.052** |
| leo | 4.0, 3.9, 3.9 | 919, 915, 915 | 1,250, 1,218, 1,169 | 55, 55, 55 | 0.045, 0.045, 0.044 | **0.061**, **0.053**, **0.058** |
| geo2 | 5.4, 5.4, 5.6 | 639, 637, 638 | 950, 938, 939 | 54, 55, 56 | 0.032, 0.032, 0.032 | 0.041, 0.042, 0.046 |

In the worst half minute of any of these runs, the mean was 1,075 kbit/s and the busiest node's 1,437.

| Each node, steady | 250 | 480 | 1,000 | Most at 1,000 over least at 250 | Must / aim |
|---|---|---|---|---|---|
| kbit/s, mean | 621, 623, 623 | 752, 752, 750 | 721, 725, 727 | 1.17 | 1.3 / 1.1 |
| kbit/s, busiest | 859, 855, 899 | 1,102, 1,073, 1,137 | 934, 966, 931 |  |  |
| packets a second | 198, 200, 199 | 221, 220, 220 | 162, 163, 164 | 0.83 | 1.3 / 1.1 |
| connections | 25, 25, 25 | 29, 29, 29 | 24, 24, 24 | 0.97 | 1.3 / 1.1 |
| kbit/s with decisions alone | 301, 298, 297 | 399, 400, 404 | 373, 373, 367 | 1.25 | 1.5 / 1.1 |

The last ratio flatters us, because false alarms made the 250 nodes send too much. [With that mended](#after-the-last-fixes) it is 1.39.

### After the last fixes

`cut-150` at 480 nodes, three times on f0729db and then once on c82a6f3:

| | Steady, 300 s | Cut, 30 s | Apart, 150 s | Rejoin, 120 s |
|---|---|---|---|---|
| p99 to final, s | 4.4, 4.5, 4.3; 4.3 | 6.5, 5.8, 5.5; 6.2 | 4.8, 4.8, 4.7; 4.8 | 5.3, 5.2, 5.4; 5.4 |
| p99 age of an update, s | 5.0, 5.1, 5.0; 5.0 | 5.6, 9.7, 10.4; 9.3 | 4.9, 5.3, 5.7; 5.1 | 11.0, 10.2, 9.8; 11.1 |
| Cores, mean | 0.041, 0.039, 0.039; 0.039 | 0.033, 0.033, 0.034; 0.033 | 0.030, 0.030, 0.030; 0.028 | 0.043, 0.043, 0.042; 0.040 |

The runs above had shown that [mending torn rounds](mending-the-torn-round.md) slowed other fleets, even with no cut. The last
fix undoes much of that:

| p99 to final, s / kbit/s | Before mending, 2fba273: worst of three | 6d2f0a7: worst of three | c82a6f3: one run |
|---|---|---|---|
| 480 on geo2 | 7.6 / 624 | 12.4 / 639 | 8.7 / 608 |
| 250 | 3.9 / 615 | 4.3 / 623 | 4.2 / 617 |
| 250, decisions alone | 3.8 / 263 | 4.6 / 301 | 3.8 / 268 |

## Against the baseline

`scripts/bench 480` on one otherwise idle 32-core machine, [the baseline](baseline.md) and 6d2f0a7 in
turn, under the same lab. The steady phase's p99 is mostly that of the proposals that the cut caught in flight.

| Three runs each | Baseline, eacc860 | 6d2f0a7 |
|---|---|---|
| **p99 to final, whole run, s** | 40.34, 29.44, 31.45 | 5.85, 6.02, 5.51 |
| steady, p50 | 6.5, 6.2, 6.4 | 3.8, 3.9, 3.8 |
| steady | 15.1, 11.0, 16.6 | 4.6, 5.4, 5.3 |
| the first 30 s of the cut | 11.8, 10.8, 13.8 | 6.5, 6.8, 5.3 |
| the rest of the cut | 8.7, 8.5, 8.6 | 4.8, 4.6, 4.9 |
| rejoining | 44.1, 32.9, 38.8 | 5.9, 6.2, 6.3 |
| Last node live after the heal, s | 88, 103, 100 | 20, 21, 19 |
| p99 age of an update, rejoining, s | 10.4, 8.0, 5.1 | 12.4, 11.3, **15.1** |
| kbit/s out, steady mean | 807, 811, 841 | 798, 797, 794 |
| Cores for each node, steady mean | 0.055, 0.054, 0.054 | 0.038, 0.040, 0.039 |
| the busiest | 0.066, 0.064, 0.067 | 0.045, 0.050, 0.048 |
| MB for each node, steady mean | 33, 33, 34 | 43, 43, 43 |
| Promises | digests differed in two | held |

The baseline uses less memory, sends less during the cut, and shows fresher telemetry during the rejoin. It is also erratic:
on another such machine its p99 was 26 to 27 s.

## Against `aleph-bft`

[In one simulated benchmark](against-aleph-bft.md), on the same links and with decisions alone. Each is the worst of up to three seeds, and Tidewatch is c82a6f3.

| Members | 16 | 64 | 250 | 480 |
|---|---|---|---|---|
| `aleph-bft` at its best tuning, p50 / p99 s | 1.9 / 2.8 | 2.7 / 3.8 | 5.6 / 6.8 | 18.5 / 22.6 |
| Tidewatch | 1.5 / 2.1 | 3.0 / 3.9 | 3.2 / 3.9 | 3.6 / 4.2 |
| `aleph-bft`, kbit/s out | 94 | 462 | 1,942 | 2,000 |
| Tidewatch | 99 | 135 | 280 | 413 |

It is quicker at 64 members, and sends less at 16.

## Under worse faults

**A machine lost at peak.** In `machine-lost`, 80 of 480 nodes are cut off for a minute. In `thousand-lost`, 312 of 1,000 are, and they were
all live 28 to 31 s after the heal. Then come ten times the decisions, and the nodes of one machine (68 or so, and 62) are killed and their data
deleted. The machine itself stays up. Here is one run at 480, and three at 1,000.

| Nodes | Phase | p99 to final, s | p99 age of an update, s | kbit/s, mean | busiest | Cores, mean |
|---|---|---|---|---|---|---|
| 480 | cut | 8.9 | 5.5 | 785 | 1,164 | 0.039 |
| 480 | peak | 6.7 | 9.5 | 1,002 | 1,434 | 0.047 |
| 480 | after | 4.9 | 5.1 | 783 | 1,083 | 0.038 |
| 1,000 | cut | 10.1, 8.5, 8.8 | 16.3, 28.4, 10.7 | 625, 611, 608 | 934, 912, 954 | 0.034, 0.034, 0.033 |
| 1,000 | rejoin | 10.1, 10.7, 8.9 | 29.2, 29.4, 27.8 | 997, 998, 999 | 1,288, 1,274, 1,295 | 0.054, 0.053, 0.052 |
| 1,000 | peak | 12.0, 12.4, 12.1 | 17.5, 10.4, 10.6 | 993, 996, 999 | 1,261, 1,266, 1,264 | 0.049, 0.048, 0.047 |
| 1,000 | after | 8.6, 8.8, 10.2 | 8.6, 8.4, 8.4 | 796, 808, 782 | 1,094, 1,042, 1,027 | 0.042, 0.044, 0.041 |

At 1,000, updates are up to twice as old in a cut or a rejoin as the limit for 480 allows. Below, bold marks what is over those limits.

| One run each | p99 to final | |
|---|---|---|
| [`three-days-dark`](three-days-dark.md), 480 nodes on machines of seven cores | 5.9 s during the return, for those who stayed | Those on ordinary links were live in 26 s, held all observed state in 103 s, and the whole order in 19½ minutes. The follower on 128 kbit/s was at most 34 s behind. The worst half minute's traffic was 1,101 kbit/s, and 1,468 at the busiest node. In the return a node took **0.055** of a core, and updates were **44.6 s** old at p99, some over a minute. Memory ended at 72 MB, and **82** on one node. |
| `forker`, 480 nodes | 8.3 s | It was voteless on every node within 14.3 s. |
| `mixed`, 480 nodes: random faults, then a restart of the whole fleet | **13.6 s** among the faults | Updates were then 13.7 s old at p99. All were live 25 s after the restart. |
| [`liars`](liars.md#all-twenty), 39 of 120, in each of twenty characters | 5.5 to **51.6 s** | Updates were up to **39.3 s** old at p99. |

## An hour's soak

`soak` is 120 nodes under full load, here on four machines of four cores, with a random fault about every two minutes: kills, pauses, cuts,
wrong clocks, and lost or old disks. Of 11,378 decisions the p99 took 4.6 s, and the slowest 6.3.

- **Memory is flat.** The mean is 41 MB after two minutes, and 43 or 44 from the third to the end. The most was 50.
- **Disk grows steadily**, to a mean of 247 MB and at most 304. That is about 6 GB a day of history. Retention begins at
  4,000 MB, so an hour does not show the bound.

## What limits it now

- **The steady 4.3 s** is three rounds and one crossing of the fleet, of [two hops](two-hops-by-design.md), for a
  proposal that just misses a round. Bytes hold a round to about 1.05 s, where the network would allow 0.9.
- **The tail** is the moment of a cut or a kill, which costs the proposals in flight up to 4.5 s: one round is
  [torn and must be mended](mending-the-torn-round.md), and the next few take three hops.
- **On geo2, and at 250 under full load,** the p99 is [still worse](#after-the-last-fixes) than at 2fba273, by 1.1 s and 0.3 s in one run each. We have not traced that.
- **At 1,000** every member's 64-byte signature in every round makes a round about 2 s, and no member [bids](bids.md). That is the price of the flat cost.
- **CPU** is a quarter signatures, and the rest is [spread thin](where-the-cpu-goes.md). The busiest node takes ten times its
  share of the clients' updates. Machines differ too: these shared their processors with others, and on the benchmark's the busiest
  node took 0.045 to 0.050 of a core in steady running.
- **On leo** rounds are held to 500 kbit/s, to spare CPU and traffic, and that is why the aim of 1.5 s is missed.
- **Telemetry in a burst or a rejoin** waits for [uplinks that are full](fresh-on-a-full-uplink.md), and for
  [a ceiling on the downlink](a-ceiling-on-the-downlink.md). Its age in a rejoin is the figure nearest to its limit, with the CPU in a burst.

## Every run

These are the lab's runs for this page, besides the benchmark and the liars. Those of `cut-150` in the first table are of f0729db.
Runs of earlier code, some of which broke promises, are in the
[journal](../README.md) beside the changes that they led to.

| Scenario | Nodes | Seconds | Seed | Machines | p50 / p99 / worst to final, s | Promises |
|---|---|---|---|---|---|---|
| `crashes` | 100 | 240 | 330022659 | 1 | 3.32 / 5.45 / 6.94 | Held. |
| `cut-150` | 480 | 600 | 97074488 | 7 | 3.81 / 5.04 / 7.45 | Held. |
| `cut-150` | 480 | 600 | 376621081 | 7 | 3.80 / 4.93 / 5.81 | Held. |
| `cut-150` | 480 | 600 | 905842629 | 7 | 3.75 / 5.17 / 5.71 | Held. |
| `decisions-alone` | 48 | 300 | 1011451775 | 1 | 2.78 / 3.46 / 4.11 | Held. |
| `decisions-alone` | 120 | 300 | 1018780326 | 1 | 3.14 / 4.17 / 4.81 | Held. |
| `decisions-alone` | 250 | 300 | 571419553 | 2 | 3.32 / 4.58 / 5.25 | Held. |
| `decisions-alone` | 250 | 300 | 58071832 | 2 | 3.41 / 4.63 / 5.17 | Held. |
| `decisions-alone` | 250 | 300 | 709760170 | 2 | 3.39 / 4.38 / 5.04 | Held. |
| `decisions-alone` | 480 | 300 | 1032239660 | 4 | 3.68 / 4.36 / 5.68 | Held. |
| `decisions-alone` | 480 | 300 | 555175290 | 4 | 3.65 / 4.27 / 4.35 | Held. |
| `decisions-alone` | 480 | 300 | 43306483 | 4 | 3.67 / 4.36 / 4.68 | Held. |
| `decisions-alone` | 1000 | 300 | 358357017 | 10 | 7.64 / 8.93 / 9.18 | Held. |
| `decisions-alone` | 1000 | 300 | 812362669 | 10 | 7.60 / 8.84 / 8.96 | Held. |
| `decisions-alone` | 1000 | 300 | 125435095 | 10 | 7.60 / 8.85 / 8.97 | Held. |
| `forker` | 480 | 150 | 623296787 | 7 | 3.64 / 7.22 / 8.59 | Held. |
| `geo2` | 480 | 300 | 266873477 | 7 | 6.84 / 9.81 / 10.55 | Held. |
| `geo2` | 480 | 300 | 125788851 | 7 | 6.82 / 10.03 / 10.69 | Held. |
| `geo2` | 480 | 300 | 1053487479 | 7 | 6.93 / 12.41 / 15.22 | Held. |
| `idle` | 480 | 660 | 277186802 | 3 | 3.79 / 4.88 / 4.88 | Held. |
| `idle` | 480 | 660 | 20598368 | 3 | 3.87 / 4.12 / 4.12 | Held. |
| `idle` | 480 | 660 | 312500419 | 3 | 3.79 / 4.60 / 4.60 | Held. |
| `leo` | 480 | 300 | 663355447 | 7 | 2.00 / 2.45 / 2.70 | Held. |
| `leo` | 480 | 300 | 354036202 | 7 | 2.01 / 2.44 / 2.51 | Held. |
| `leo` | 480 | 300 | 299098791 | 7 | 2.02 / 2.42 / 2.51 | Held. |
| `lost-author` | 100 | 170 | 304566473 | 1 | 3.20 / 4.32 / 5.52 | Held. |
| `machine-lost` | 480 | 330 | 1032742443 | 7 | 3.85 / 6.51 / 9.61 | Held. |
| `mixed` | 480 | 570 | 402275840 | 7 | 3.92 / 10.78 / 14.90 | Held. |
| `observed-faults` | 100 | 150 | 546513431 | 1 | 3.31 / 6.18 / 6.47 | Held. |
| `one-too-many` | 100 | 200 | 846554837 | 1 | 3.05 / 5.19 / 5.66 | Held. |
| `races` | 100 | 120 | 408511124 | 1 | 3.10 / 4.04 / 4.35 | Held. |
| `soak` | 120 | 3600 | 142786328 | 4 | 3.23 / 4.56 / 6.33 | Held. |
| `splits` | 100 | 260 | 223832624 | 1 | 2.92 / 4.59 / 5.07 | Held. |
| `steady` | 48 | 300 | 936608996 | 1 | 2.86 / 3.42 / 3.62 | Held. |
| `steady` | 48 | 300 | 151122019 | 1 | 2.89 / 3.61 / 4.14 | Held. |
| `steady` | 48 | 300 | 699577322 | 1 | 2.92 / 3.93 / 5.23 | Held. |
| `steady` | 120 | 300 | 237274740 | 2 | 3.18 / 4.34 / 5.17 | Held. |
| `steady` | 120 | 300 | 955210088 | 2 | 3.18 / 4.38 / 5.03 | Held. |
| `steady` | 120 | 300 | 846979927 | 2 | 3.20 / 4.40 / 5.92 | Held. |
| `steady` | 250 | 300 | 713926013 | 3 | 3.31 / 4.24 / 5.03 | Held. |
| `steady` | 250 | 300 | 229561199 | 3 | 3.31 / 4.15 / 4.68 | Held. |
| `steady` | 250 | 300 | 282379918 | 3 | 3.31 / 4.27 / 4.64 | Held. |
| `targets` | 480 | 1170 | 895042364 | 7 | 3.93 / 5.72 / 7.77 | Held. |
| `targets` | 480 | 1170 | 542151041 | 7 | 3.94 / 5.75 / 6.42 | Held. |
| `targets` | 480 | 1170 | 657847498 | 7 | 3.96 / 5.80 / 8.71 | Held. |
| `thousand-lost` | 1000 | 480 | 282205481 | 16 | 7.79 / 11.54 / 12.66 | Held. |
| `thousand-lost` | 1000 | 480 | 578064068 | 16 | 7.91 / 11.79 / 12.97 | Held. |
| `thousand-lost` | 1000 | 480 | 307115228 | 16 | 7.88 / 11.91 / 12.61 | Held. |
| `three-days-dark` | 480 | 1635 | 1 | 12 | 3.68 / 4.93 / 6.08 | Held. |

And of c82a6f3:

| Scenario | Nodes | Seconds | Seed | Machines | p50 / p99 / worst to final, s | Promises |
|---|---|---|---|---|---|---|
| `cut-150` | 480 | 600 | 676193119 | 7 | 3.79 / 4.98 / 6.16 | Held. |
| `geo2` | 480 | 300 | 169992586 | 7 | 6.46 / 8.67 / 9.51 | Held. |
| `steady` | 250 | 300 | 341123087 | 3 | 3.28 / 4.23 / 5.88 | Held. |
| `decisions-alone` | 250 | 300 | 23772409 | 2 | 3.23 / 3.84 / 4.34 | Held. |
