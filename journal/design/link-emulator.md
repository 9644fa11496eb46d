# Satellite links without netem

**The problem.** Every claim about speed is measured on 480 real processes behind 600 ms links, on
one 32-core machine whose kernel has no netem. The nodes take 20 to 25 cores and send 100,000 to
160,000 packets a second. Whatever delays those packets must be cheap, must work from outside the
node, and must say when it is itself the cause of a delay.

## The choice

Only the last of these was built.

| Option | Why not |
|---|---|
| Delay inside the node, behind a flag | The program under test would not be the one that ships, and could cheat. |
| A UDP relay, as the demo has | Nodes would dial the relay's addresses and not each other's, and each packet is copied twice more. |
| A namespace, a tap and a `wirefilter` for each node | Hundreds more processes, each copying every packet. |
| **A netfilter queue on loopback** | Chosen. Packets stay in the kernel. We read 24 bytes of each, and return verdicts in batches. |

The `nfq` crate sends one verdict for each system call, so `net/queue.rs` speaks netlink itself.

Cuts and queues act where a packet *arrives*. A drop on the way out fails the sender's system call,
which tells a node of a cut at once; no satellite is so kind. Loopback is told to pass single
packets (`gso_max_segs 1`), or the counters would see a batch as one packet with one header.

## What it costs

Plain UDP sockets, 481 stations on geo, 300 B payloads sent evenly for 10 s, four threads, on a
machine that was also compiling (`PACKETS=250000 cargo test -p tidewatch-lab --test links capacity --
--ignored --nocapture`, at 1841145):

| Packets a second | Cores | Lag p99 | Lag worst |
|---|---|---|---|
| 100,000 | 0.99 | 3.7 ms | 10 ms |
| 250,000 | 2.16 | 6.9 ms | 13 ms |

*Lag* is an upper bound for each packet: the time since its thread last found the queue empty, plus
how late the packet was let go. With 480 real nodes at full load, the whole lab takes 1.3 cores.

## What failed

Those figures said that the emulator was done. The first runs with real nodes were all invalid.

| Lab | Real nodes | Emulator p99 lag | Load p99 lag |
|---|---|---|---|
| e39aa87: a thread for 125 stations, nice -10 | 250, decisions alone | 62 ms | 4 ms |
| | 480, decisions alone | 324 ms | 58 ms |
| 5deb6f9: a thread for 64, real-time priority, founding not counted | 250, full load | 9 ms | 18 ms |
| | 480, full load | 106 ms | 1,073 ms |
| df0e8f5: the load may catch up | 480, full load | 38 ms | 73 ms |
| 824e603: no `fork` | 480, full load, ten minutes | 2.5 ms | 6 ms |

The nodes changed between these runs too, and the virtual machine's host took 2.7 cores during the
106 ms run and 0.2 during the 38 ms one, so no row isolates one cause. The three changes of the
second step were made together, and I do not know which mattered.

- **The load generator could not catch up.** It slept until each arrival, also one that was already
  due, and a sleep of nothing still waits for the timer's next turn. At 500 batches a second that
  left no slack. The sign was that the watchers, on the same threads, lagged only 21 ms.
- **The lab stalled itself.** I blamed the remaining lag on a full machine. Counting late packets
  over time showed otherwise: bursts of them came with 15 cores idle and none stolen. Every two
  seconds the lab runs `nft` to read the counters, with `/usr/sbin` added to its path, and Rust
  starts a command with a changed path by a full `fork` (seen with `strace`), which holds up every
  thread of a large process. The lab now finds the program itself.

The limit of 20 ms was set before the first run, and has not been moved.
