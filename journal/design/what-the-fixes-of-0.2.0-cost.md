# What the fixes of 0.2.0's bugs cost

`scripts/bench 480` ran on release 0.2.0 (749c493a) and on af10e6cf in turn, three times each. These were real processes over emulated links, on a 32-core machine that ran nothing else.

| | 749c493a | af10e6cf |
|---|---|---|
| p99 to final, s | 8.5, 9.1, 9.0 | 12.9, 9.1, 8.9 |
| The last of 150 is live after the cut, s | 18.1, 17.2, 16.6 | 23.8, 22.0, 25.8 |
| p99 to save, s | 1.0, 0.6, 0.8 | 3.1, 1.8, 1.1 |
| p99 age of an update during the return, s | 19.6, 14.2, 18.4 | 35.2, 27.2, 24.3 |
| A node's cores in the calm | 0.047, 0.042, 0.043 | 0.052, 0.051, 0.051 |
| A node's cores while apart | 0.033, 0.032, 0.032 | 0.044, 0.044, 0.043 |
| A node's memory during the return, MB | 82, 82, 82 | 90, 90, 90 |
| A node's kbit/s out in the calm | 775, 790, 786 | 792, 787, 779 |
| The machine's busy cores | 22.5, 20.8, 21.4 | 26.2, 25.8, 25.2 |

Every promise that the lab tested held in all six runs.

The fixes take a fifth more processor, and no more traffic. The slower returns and saves may follow from that, since the machine is nearly full during the return. That is a guess: nothing was profiled, so it is not known which fix takes the time.

## Again, on f7e4f7a7

The same method, on another machine of the same kind, which was slower. The first run of 749c493a is left out: the lab called it invalid, since the host had taken over five of its cores. Its p99 was 37.4 s.

| | 749c493a | f7e4f7a7 |
|---|---|---|
| p99 to final, s | 12.1, 10.5 | 12.7, 12.4, 13.2 |
| The last of 150 is live after the cut, s | 20.2, 20.1 | 33.1, 32.3, 30.5 |
| p99 to save, s | 1.8, 0.9 | 6.5, 2.9, 4.6 |
| p99 age of an update during the return, s | 28.4, 25.7 | 45.2, 36.4, 42.2 |
| A node's cores in the calm | 0.044, 0.045 | 0.054, 0.053, 0.054 |
| A node's cores while apart | 0.034, 0.034 | 0.046, 0.046, 0.047 |
| A node's memory during the return, MB | 82, 82 | 89, 90, 89 |
| A node's kbit/s out in the calm | 787, 778 | 782, 781, 779 |
| The machine's busy cores | 22.3, 22.0 | 26.7, 26.6, 27.4 |

Every promise that the lab tested held in all six runs. The fixes still take a fifth more processor. The return now misses its goal of 30 s, and a save takes about three times as long at its p99. Neither was profiled.
