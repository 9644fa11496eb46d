# The rounds of lists on 480 real processes: every run

These follow [the stop-or-go test](lists-stop-or-go.md), and all have bids. Each is `scripts/bench 480 SCENARIO` on a quiet 32-core machine, built with 16 codegen units. Each section had a machine of its own.
Times are in seconds. *Final* is p50 / p99 at the proposer, *last* is the last node's p99, and *return* is the slowest. Bodies are the mean and the most. Cores and kbit/s sent are means for one node.
One short run on another machine, with counters and a profiler on (36ce1a17, seed 795481889), gave 4.7 / 7.5 in a calm and 6.5 / 11.6 with a third faded.

**Why we merged.** On such a machine 0.1.0 had a p99 of 11 to 21 s in `steady` and 25 to 31 in `fade-third`, and the old rounds 75 in `rush` and 35 in `leo`. The new have 6 to 7, 10, 19 and 24.
Those runs were not made in turn, and both of `rush` are invalid. `overlapping` draws other faults for each seed, so its 53 and 114 s against 107 to 181 show little.
**`forkers` may be worse than before:** 43 and 61 s, where the old rounds gave 17 to 20 on seven machines. We did not run the old rounds' `forkers` on one.

**What only more machines can answer.** `overlapping`, `rush`, `forkers`, `leo` and `provider-outage` each kept 30 of 32 cores busy. So we can't tell how much of those figures is the design's,
and how much is the shortage of processor and the one disk. We have not yet run them with more.

## 1. Survey, one run each
Three of these were meant for the new rounds, and ran on db98384b, which has the **old rounds**, by mistake. They serve as a baseline.

| commit | scenario, seed | phase | final | last | bodies | cores | kbit | return | whole run |
|---|---|---|---|---|---|---|---|---|---|
| 36ce1a17 new | overlapping 1030369607 | calm | 5.1/6.4 | 6.6 | 3/6 | .054 | 926 | | **p99 52.51**; 12 held; 29.9 cores busy; settled in 157 |
| | | overlapping | 20.7/63.3 | 137.5 | 23/84 | .061 | 711 | 76.6 | dropped at full uplinks 522k, downlinks 497k; update age p99 61+ |
| | | after | 16.5/40.7 | 46.1 | 17/83 | .062 | 793 | 63.0 | p99 to save 2.4 |
| 36ce1a17 new | forkers 4291353576 | steady | 5.3/13.6 | 14.6 | 3/5 | .054 | 1015 | | **p99 42.49**; 12 held; 30.0 busy; settled in 8 |
| | | forking | 13.3/42.7 | 54.1 | 13/72 | .057 | 939 | | expelled in 27.0/29.8; p99 to save 3.9 |
| | | after | 6.0/7.8 | 7.9 | 22/130 | .050 | 734 | | |
| 36ce1a17 new | fade-all 3166220891 | calm | 5.2/8.2 | 8.4 | 3/6 | .054 | 862 | | **p99 12.52**; 11 held; 28.0 busy; settled in 15 |
| | | half rate | 8.2/12.8 | 16.0 | 8/26 | .056 | 696 | | dropped at full uplinks 151k |
| | | clear | 6.7/8.2 | 9.3 | 4/10 | .058 | 776 | | |
| db98384b OLD | rush 2172217674 | steady | 9.6/13.3 | 15.4 | 264/432 | .058 | 827 | | p99 75.12; **INVALID** (load lagged 171 ms); 11 held; 30.6 busy; settled in 184 |
| | | rush | 50.1/75.6 | 83.3 | 460/480 | .061 | 873 | | 2841 made, 9245 got 409 |
| | | after | 25.5/37.1 | 40.9 | 472/480 | .061 | 942 | | |
| db98384b OLD | cut-and-kill 4041016133 | steady | 6.2/13.2 | 13.7 | 178/429 | .056 | 956 | | p99 12.04; 12 held; 26.0 busy; settled in 35 |
| | | cut | 5.5/12.8 | 13.6 | 32/254 | .050 | 835 | | |
| | | apart | 4.2/9.5 | 10.4 | 19/207 | .043 | 546 | | |
| | | rejoin | 8.6/13.0 | 14.1 | 164/460 | .059 | 1080 | 26.4 | |
| | | killed | 6.3/10.8 | 11.4 | 168/439 | .059 | 930 | | |
| | | restarted | 6.9/10.8 | 12.1 | 150/439 | .059 | 990 | 25.8 | |
| db98384b OLD | leo 4101966469 | steady | 17.9/34.8 | 44.3 | 413/466 | .063 | 1275 | | p99 34.82; 11 held; 31.4 busy; settled in 88; p99 to save 12.6 |

This machine is nearly out of processor (the ceiling is about .063 a node, and a calm takes .054), so these figures measure that as well as the weather.

## 2. Relays leaving early (9c251d2e) against its parent (afbd9edb), in the order run
All six: 11 promises held, none broken, none INVALID.

| commit | scenario, seed | phase | final | last | bodies | cores | kbit | whole run |
|---|---|---|---|---|---|---|---|---|
| afbd9edb | steady 2181838967 | | 5.3/7.3 | 7.8 | 3/6 | .053 | 671 | **7.31**; 27.1 busy. The host was noisy: 0.5 cores stolen, 145 s of waiting (2 to 3 in the others) |
| 9c251d2e | same | | 5.3/6.3 | 6.5 | 4/8 | .052 | 737 | **6.34**; 26.5 busy |
| afbd9edb | fade-third 1692511415 | calm | 5.0/6.2 | 8.7 | 3/6 | .049 | 856 | **9.64**; 25.6 busy |
| | | faded | 6.7/10.1 | 12.5 | 10/33 | .051 | 667 | update age p99 60+ |
| | | clear | 5.1/6.4 | 6.7 | 4/15 | .050 | 781 | |
| 9c251d2e | same | calm | 5.4/9.4 | 10.7 | 4/9 | .055 | 900 | **9.74**; 26.5 busy |
| | | faded | 6.6/10.1 | 14.7 | 11/53 | .051 | 677 | update age p99 60+ |
| | | clear | 5.3/7.2 | 7.3 | 5/30 | .052 | 813 | |
| afbd9edb | steady 995624848 | | 4.8/5.9 | 6.1 | 3/7 | .045 | 672 | **5.92**; 22.7 busy |
| 9c251d2e | same | | 5.2/6.1 | 6.6 | 4/12 | .052 | 742 | **6.15**; 26.2 busy |

Leaving early shows no gain here. In the two undisturbed pairs the calm's p50 is 0.4 s worse, with 12 to 16% more processor. Steady sends 10% more. Its one win is against the disturbed run.

## 3. Survey of ea129dc7 (which still has leaving early), one run each
"read" is a plain read's p99; 15+ means that some got no answer.

| scenario, seed | phase | final | last | read | bodies | cores | kbit | return | whole run |
|---|---|---|---|---|---|---|---|---|---|
| rush 596425480 | steady | 6.4/10.8 | 11.6 | 6.3 | 4/9 | .056 | 901 | | **19.39; INVALID** (load lagged 135 ms; 0.4 cores stolen); 11 held; 30.3 busy |
| | rush | 11.8/19.4 | 29.3 | 14.4+ | 6/16 | .060 | 917 | | 5368 made, 6591 got 409; p99 to save 13.1 |
| | after | 9.0/13.9 | 24.5 | 8.7 | 6/22 | .062 | 1128 | | |
| overlapping 34952855 | calm | 5.5/8.1 | 11.1 | 5.2 | 4/7 | .054 | 942 | | **113.71**; 12 held; 29.9 busy; settled in 209 |
| | overlapping | 19.3/98.1 | 150.5 | 15+ | 33/130 | .061 | 745 | 97.2 | dropped at uplinks 739k, downlinks 583k |
| | after | 32.8/164.8 | 165.1 | 15+ | 43/76 | .062 | 658 | 46.6 | |
| cut-and-kill 2913873462 | steady | 5.7/7.0 | 7.8 | 5.5 | 4/8 | .055 | 934 | | **10.36**; 12 held; 25.1 busy; settled in 43 |
| | cut | 4.6/7.5 | 7.6 | 5.1 | 3/12 | .047 | 681 | | |
| | apart | 4.3/6.1 | 6.2 | 4.3 | 3/7 | .039 | 448 | | |
| | rejoin | 6.8/11.4 | 11.6 | 7.7 | 7/41 | .059 | 1024 | 32.3 | |
| | killed | 4.7/7.3 | 7.3 | 5.8 | 3/13 | .054 | 773 | | |
| | restarted | 5.9/9.0 | 9.9 | 6.7 | 5/13 | .060 | 891 | 18.3 | |
| vessel-burst 1522663920 | steady | 5.6/7.0 | 7.2 | 5.1 | 4/9 | .054 | 976 | | **10.55**; 11 held; 26.7 busy |
| | burst | 9.5/10.8 | 10.8 | 4.8 | 3/5 | - | - | | |
| | between | 5.6/7.0 | 7.2 | 5.2 | 5/14 | .053 | 783 | | |
| | again | 8.6/11.3 | 11.7 | 4.2 | 3/3 | .050 | 697 | | |
| | after | 5.2/6.0 | 6.2 | 4.5 | 4/9 | .049 | 733 | | |
| forkers 1729219041 | steady | 5.6/45.7 | 48.3 | 5.2 | 4/9 | .055 | 1000 | | **58.50**; 12 held; 30.6 busy; settled in 61 |
| | forking | 28.8/61.3 | 62.3 | 15+ | 15/58 | .059 | 1031 | | expelled in 45.0/46.2 |
| | after | 7.8/10.5 | 10.7 | 6.5 | 12/57 | .055 | 984 | | |
| provider-outage 2687755978 (written for 120, run at 480) | calm | 7.1/53.8 | 82.4 | 15+ | 6/27 | .056 | 951 | | **85.26; BROKEN: goals are met (3)**, nothing else; 30.2 busy, the lab 3.1; settled in 114 |
| | outage | 56.2/101.6 | 106.3 | 15+ | 51/105 | .056 | 827 | | live: never (goal 30); a new verdict 53.2 (goal 20) |
| | over | 58.2/80.8 | 83.6 | 15+ | 24/105 | .057 | 1232 | | a new verdict 36.8 (goal 20); dropped at uplinks 502k |
| leo 33342797 | steady | 9.2/24.0 | 29.6 | 15+ | 6/19 | .063 | 979 | | **23.98**; 11 held; 31.4 busy, so out of processor; p99 to save 11.7; settled in 116 |

cgnat did not fit.

## 4. 8b359eb0, one run each
| scenario, seed | phase | final | last | read | bodies | cores | kbit | whole run |
|---|---|---|---|---|---|---|---|---|
| thin-links 24796314 | steady | 5.1/6.5 | 6.9 | 4.8 | 3/6 | .044 | 677 | 6.50; **BROKEN: saved updates survive (6133), one observed state (4)**; never settled; 22.3 busy, 0.6 stolen |
| own-farm 647567171, **settling cut from 900 s to 30** | warm-up | 5.4/8.5 | 9.1 | 5.1 | 5/12 | .048 | 770 | 7.67; **BROKEN: saved updates survive (586497), one observed state (65)**; never settled; 23.0 busy |
| | steady | 5.0/7.5 | 8.0 | 5.3 | 3/10 | .045 | 605 | 603 kbit in, 64 kB/s written |

thin-links, unchanged: "fleet/e567/transfers/5 is 1363 at v027, after 1372 writes"; "v027 and p352 differ in 0 keys whose writers' last batches both hold, and 323 of 1 authors of whom one lacks batches".
Guests were 0.8/4.1 behind, and knew their own verdicts in 7.7/10.5.

own-farm was a copy with its settling cut to get costs. The cut may be why it broke ("v005 and p001 differ in ... 118703 of 430 authors of whom one lacks batches"), so it neither passes nor fails the real scenario.
Its costs are the whole fleet's means. The vessels' own were not kept.

At **120 nodes**, three at once, each with 12 promises held and every goal met (figure, then goal). Only these lines were kept.
- vessel-alongside 2504916933: p99 5.23. Live 4.5 and 1.8 (20); final 5.4 (10.6); the platform's word 5.4 (10.7); a permit 10.1 (20.1); at another node 10.3 (18.6).
- cgnat 3247279119: **p99 15.12 over the whole run**. Behind NAT 5.1 (5.9).
- one-uplink-farm 2013448523: p99 4.78. The eight: live 1.2 (5), final 4.0 (6.2). All: 4.2 (6.2).

No time for: halvers, spoilers, minglers, three-days-dark, provider-outage at 120, fibre, two-uplinks, new-address, cgnat-symmetric.
