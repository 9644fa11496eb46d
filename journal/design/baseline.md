# The baseline

**Commit eacc860** is the first in which decisions and observed state both work from start to finish.
Nothing in it had been tuned at scale. Later versions are measured against it.

The command is `scripts/bench NODES`: real processes on geo, 5,000 updates a second and 200 decisions
a minute, seed 1. It runs 75 s *steady*, cuts off 150 of every 480 (*cut* is the first 30 s, *apart*
the next 45), and heals them (*rejoin*, 60 s). [The lab](../../docs/contributing/lab.md) defines each figure.

Today's lab writes settings that the baseline refuses, so measure the baseline with its own lab:

```sh
git worktree add ../baseline eacc860 && cd ../baseline
cargo build --release -p tidewatch -p tidewatch-lab && scripts/bench 480
```

One run at each size, on an otherwise idle virtual machine with 32 AMD EPYC cores. The runs at 48 and
120 shared it, and used 8 cores together. The lab was that of df0e8f5 for those two, of 824e603
for 480, and of 5deb6f9 for 250 and the first try at 480. A phase has 65 to 261 proposals,
so its p99 is its worst or nearly.

| Nodes | 48 | 120 | 250 | 480 | 480, first try (invalid) |
|---|---|---|---|---|---|
| **p99 to final, whole run, s** | **12.58** | **10.48** | **25.77** | **31.71** | **36.36** |
| At the proposer, p50 / p99 s: steady | 3.7 / 8.1 | 4.3 / 6.8 | 4.9 / 7.7 | 6.6 / 15.1 | 8.0 / 11.8 |
| cut | 4.6 / 7.4 | 5.6 / 8.4 | 6.2 / 8.7 | 8.6 / 18.5 | 7.6 / 11.0 |
| apart | 4.9 / 7.1 | 5.5 / 6.9 | 6.0 / 7.3 | 7.1 / 8.7 | 7.3 / 8.8 |
| rejoin | 5.4 / 20.8 | 4.8 / 24.0 | 6.5 / 27.8 | 11.4 / 42.9 | 15.0 / 39.2 |
| At other nodes, p99 s: steady / rejoin | 8.0 / 22.3 | 6.3 / 23.0 | 7.4 / 28.5 | 14.8 / 37.8 | 11.2 / 39.2 |
| Age of an update, p99 s: steady / rejoin | 1.4 / 24.3 | 2.1 / 2.5 | 3.4 / 14.6 | 5.9 / 8.6 | 8.1 / 14.6 |
| Last node live after the heal, s | 22.7 | 42.2 | 53.6 | 82.1 | 88.5 |
| All live after founding, s | 11.1 | 13.3 | 51.0 | 26.4 | 43.4 |
| All agree after the load ends, s | 5.4 | 5.0 | 85.7 | not in 120 | not in 120 |
| kbit/s out, mean / busiest: steady | 621 / 991 | 663 / 935 | 720 / 986 | 832 / 1,102 | 787 / 1,018 |
| rejoin | 764 / 1,074 | 817 / 1,247 | 933 / 1,449 | 1,104 / 1,695 | 1,093 / 1,621 |
| Packets a second out, steady mean | 213 | 219 | 209 | 219 | 196 |
| Connections, steady mean | 25 | 25 | 24 | 25 | 24 |
| Cores for each node, steady mean | 0.049 | 0.045 | 0.051 | 0.057 | 0.052 |
| Memory, mean MB: steady / rejoin | 31 / 43 | 28 / 36 | 28 / 35 | 36 / 41 | 33 / 39 |
| Proposals missed | 0 | 0 | 0 | 0 | 0 |
| Promises | held | held | held | **one broken** | **one broken** |

**The first try at 480 is invalid.** The emulator's p99 lag was 106 ms and the load's 1,073 ms, at least partly
by [the lab's own faults](link-emulator.md). It was run again once those were mended, with lags of 2.5
and 5 ms. Compare with the second. Even then the nodes kept 25 of the 32 cores busy on average, so
they were at times waiting for one another's CPU.

**A promise was broken at 480, both times.** One node, and then two, still had another observed digest
120 s after the last write.

**Rejoining is the weak point.** Some 40 to 60 s after the heal, the nodes that had never been cut off
stopped being live too: at one moment only 9 of 250 were live, and in both runs none of 480.

## Decisions alone, a little earlier

At e39aa87, with no observed load. The two smaller runs lasted 30 s, and the largest was the benchmark
shrunk to 150 s. The runs at 250 and 480 were invalid, with the emulator 62 and 324 ms late at p99.

| Nodes | 120 | 250 | 480 |
|---|---|---|---|
| Steady p50 / p99, s | 4.2 / 5.8 | 4.6 / 5.9 | 6.1 / 8.9 |
| kbit/s out, mean | 154 | 278 | 301 |
| Cores for each node | 0.032 | 0.043 | 0.042 |

At 480, founding took 98 s, the rejoin's p99 was 40 s, and two nodes were not live 80 s after the heal.
