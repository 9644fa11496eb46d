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
