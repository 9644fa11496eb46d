# 0.2.0 beside 0.1.0, at 480

The three states of isolation, the steady clock and observed state's new core were not meant to change speed. This checks that. `scripts/bench 480` was run in turn on da2b0bd
and d6f85152: real processes, geo links, seed 1, one 32-core machine, 16 codegen units. **It does not show that the new code is no worse, and one of its runs broke a check.**

| In the order run | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| p99 to final, s | 134.75 | 12.51 | 13.38 | 16.68 | 11.20 | 27.55 |
| in the steady phase | 140.68 | 11.35 | 10.00 | 11.59 | 9.77 | 25.16 |
| in the cut | 30.86 | 6.82 | 8.64 | 9.20 | 7.78 | 20.71 |
| while 150 rejoin | 51.98 | 13.71 | 14.99 | 17.83 | 11.93 | 28.93 |
| Settled in, s | 93.1 | 18.1 | 21.4 | 24.6 | 18.9 | **not in 120** |
| Mean kbit/s out | 875 | 784 | 753 | 769 | 744 | 945 |
| Cores a node | 0.053 | 0.050 | 0.052 | 0.052 | 0.051 | 0.059 |
| Mean MB | 103 | 96 | 106 | 96 | 103 | 99 |
| Updates not confirmed saved | 6,160 | 220 | 0 | 190 | 0 | 320 |
| Busy cores of 32 | 26.0 | 25.1 | 26.3 | 26.4 | 25.9 | 30.6 |
| Cores stolen by the host | 4.5 | 0 | 0 | 0 | 0 | 0.1 |

- **The first run was starved by its host**, and says nothing of the old code's usual speed. It still settled.
- **The last run broke "one observed state"**: six digests were left after 120 s. The machine was all but full. Its record was not kept, so it does not tell lag from lasting difference.
- **In the four quiet runs** the new code sends 4% more, takes as much processor and 8% less memory, and has a steady p99 of 11.5 s against 9.9. Two runs each can't settle that, and it has not been traced.
- **Some 200 updates of a million were not saved in each new run.** By arithmetic that is the limit on a shared register. Each member gets an equal part, 0.83 replaced values a second at 480.
  The busiest plant has 2.4% of the load, so it writes each of the eight registers 0.15 times a second, and replaces some ten values each time. The fleet as a whole uses about a sixth of the limit. So equal parts are the wrong rule for uneven traffic.

**One later run**, of 44ff62c2 alone on another 32-core machine with 25 cores busy, held every promise and settled in 10 s. Its p99 was 10.65 s, and 12.0 in the steady phase. It was allowed 240 s to settle, to tell lag
from lasting difference, but the break did not recur. It too left 210 updates unsaved: none in the first 75 s, and then more and more, as a limit with a minute's allowance would. The refusals' code was not recorded.

## Again, with interests built

`steady` on 480 real processes, on one 32-core machine, in turn, built with 16 codegen units. Every promise that was tested held.

| Seed | 0.1.0: p50 / p99 to final, s | Cores a node | c84842ea | Cores a node |
|---|---|---|---|---|
| 270108181 | 6.3 / 20.9 | 0.058 | 5.4 / 11.0 | 0.053 |
| 270108182 | 5.6 / 13.3 | 0.055 | 5.2 / 11.4 | 0.052 |
| 270108183 | 5.5 / 11.1 | 0.055 | 5.2 / 11.3 | 0.053 |

Our median is within the range of 0.1.0, so this shows no loss and no sure gain. In its first run, 0.1.0 waited longer for its host than any other run did.
