# In turn with earlier releases

**The question.** Are the rounds of lists quicker than what they replaced, on one machine in one hour?

Every figure here is **real**: 480 processes over the lab's emulated geo links, under full load, on a quiet 32-core machine
(AMD EPYC). Each section had a fresh machine, so compare only within a section. Each commit ran under its own lab. Every run is here, in the order run.
Phases give p50 / p99 seconds to final at the proposer. Cores and kbit/s out are means for a node.

## Against the baseline, eacc860

`scripts/bench 480`, seed 1, release profile. Costs are of the steady phase.

| Commit | p99, whole run | steady | cut | apart | rejoin | Worst return, s | Cores | kbit/s | MB | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| eacc860 | 48.98 | 6.7 / 15.1 | 7.4 / 11.8 | 7.3 / 8.7 | 14.5 / 55.8 | 84.7 | .056 | 835 | 34 | **Invalid. Broken:** one observed state |
| f7e1ea2f | 10.89 | 4.9 / 6.5 | 4.8 / 13.3 | 4.4 / 5.2 | 5.4 / 11.4 | 25.2 | .044 | 776 | 65 | 13 promises held |
| eacc860 | 38.37 | 6.5 / 11.3 | 7.3 / 11.4 | 7.3 / 9.0 | 15.7 / 42.3 | 89.9 | .054 | 833 | 34 | **Invalid.** 13 held |
| f7e1ea2f | 10.30 | 4.9 / 6.7 | 4.8 / 10.4 | 4.4 / 5.4 | 5.6 / 11.0 | 23.6 | .044 | 776 | 64 | 12 held |
| eacc860 | 29.11 | 6.4 / 11.0 | 7.5 / 12.0 | 7.1 / 8.5 | 11.9 / 34.1 | 80.4 | .053 | 808 | 33 | **Invalid. Broken:** one observed state |
| f7e1ea2f | 9.96 | 4.9 / 6.2 | 4.5 / 6.6 | 4.3 / 5.0 | 5.3 / 10.9 | 19.0 | .043 | 777 | 65 | 12 held |

The medians are 38.4 and 10.3 s, but that is no clean ratio. The baseline's own lab calls all three of its runs invalid: its emulator
lagged 74 to 76 ms at p99 (limit 20), and its load 102 to 156 ms (limit 100).

Where f7e1ea2f is worse: it takes twice the memory; an update's age during the rejoin is 21 to 29 s at p99, against 5.5 to 7.5;
and the p99 to save an update is 555 to 855 ms, against 209 to 331. We did not check that both labs count the same updates in that age.

## Forkers, against da2b0bd

`tidewatch-lab run scenarios/forkers.toml --seed S`: 159 fork at once. Release profile with 16 codegen units. 87874726 has the node of f7e1ea2f.
All six runs were valid, and held all 12 promises that they tested. Costs are of the forking phase.

| Commit | Seed | p99, whole run | steady | forking | after | Last expulsion, s | Cores | kbit/s | Busy cores of 32 |
|---|---|---|---|---|---|---|---|---|---|
| da2b0bd | 2166324740 | 62.23 | 7.4 / 46.3 | 39.6 / 67.2 | 12.1 / 36.3 | 59.4 | .062 | 1,050 | 30.5 |
| 87874726 | 2166324740 | 48.01 | 5.1 / 24.1 | 19.9 / 49.1 | 5.4 / 6.6 | 35.1 | .063 | 1,100 | 26.1 |
| da2b0bd | 1559577028 | 39.94 | 6.6 / 29.8 | 19.0 / 40.7 | 4.7 / 9.6 | 31.6 | .066 | 1,085 | 28.7 |
| 87874726 | 1559577028 | 26.85 | 5.3 / 21.8 | 9.6 / 37.9 | 4.5 / 6.1 | 31.1 | .060 | 1,012 | 25.1 |
| da2b0bd | 2631807840 | 40.86 | 9.7 / 41.7 | 15.9 / 36.6 | 5.0 / 9.0 | 39.6 | .063 | 1,038 | 28.8 |
| 87874726 | 2631807840 | 20.51 | 5.1 / 14.9 | 7.5 / 21.1 | 4.3 / 5.9 | 24.9 | .059 | 963 | 22.9 |

We had guessed that the new rounds were worse here, from an older figure of 18 s. They are quicker in every pair, at 0.50 to 0.77 of da2b0bd.
**The goal of 10 s is missed** by two to five times. While the liars fork, both are at or near all the processor that this machine has, about .063 a node.
In the first two runs of 87874726, some plain reads in that phase got no answer in 15 s.

## Single runs, with nothing beside them

`scripts/bench 480 SCENARIO`, release profile with 16 codegen units. All were valid. Costs are of the second phase.

| Commit | Scenario, seed | p99, whole run | First phase | Second phase | Cores | kbit/s | Bodies, mean / most | Settled in, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 6ac38e63 | `provider-outage` 2687755978 | 43.44 | 5.7 / 43.7 | 20.2 / 43.4 | .056 | 998 | 34 / 116 | 89.9 | **Two goals missed**, and nothing else broken |
| 5c51c525 | `halvers` 1378756494 | 33.92 | 5.3 / 15.2 | 20.2 / 33.9 | .061 | 995 | 101 / 341 | 87.0 | 11 promises held |
| 5c51c525 | `spoilers` 1561316148 | 19.60 | 5.7 / 19.7 | 11.4 / 18.7 | .050 | 706 | 23 / 166 | 39.6 | 11 held |
| 5c51c525 | `minglers` 895015362 | 77.15 | 5.4 / 30.4 | 42.1 / 78.0 | .061 | 952 | 68 / 331 | 89.3 | 11 held |
| 5c51c525 | `idle-vessels` 1325315025 | no proposals | | | .032 | 210 | 4 / 11 | 5.0 | 8 held |

- **The goal of 20 s under 159 of the worst liar is missed**, at 77 s. `halvers` and `minglers` kept 29.7 of the 32 cores busy. With each of the three liars,
  some plain reads got no answer in 15 s. The last progress line of `minglers` still showed two proposals waiting, though the report counts none as missed. We did not trace them.
- 6ac38e63 is a trial of changes to the paths, and no release. In its outage the fleet was never all live (goal 30 s), and a new verdict took 32.8 s (goal 20).
  Afterwards one took 12.9 s (goal 20), and final took 13.4 / 21.8 s.
- An idle vessel would use 11 GB a month and .016 of a core, and write 0.5 GB a day, going by three minutes. A plain read in that idle fleet took 3.3 / 4.5 s.

`own-farm` and `farms` under `--cores 0.06`, and `idle`, were not run here.
