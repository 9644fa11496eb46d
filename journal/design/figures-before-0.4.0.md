# Figures from before 0.4.0

These rows stood in docs/performance.md until 0.4.0, and were not measured again. Unless a row says otherwise, it is of a build from shortly before 0.2.0, and of 480 real processes on one 32-core machine.
*With more processor* is the same fleet on ten machines. Bold figures miss their goals. The seeds and commits are in [lists at 480](lists-at-480.md), [in turn with earlier releases](in-turn-with-earlier-releases.md) and [beyond one machine](beyond-one-machine.md).

## Decisions

| p99 seconds to final | Scenario | Goal | Each run | With more processor |
|---|---|---|---|---|
| Calm | `steady` | 4.5 | **5.9**, and **7.3** on a noisy host | **4.8** |
| Calm, with two vessels on 64 kbit/s up | `thin-links` | | 6.5, and 10.5 at worst at those two. **Observed state did not agree.** [With its causes mended](../bugs/in-0.2.0/K1-a-thin-link-stands-still.md), it did in one run among 48. | |
| Every link at half its rate | `fade-all` | 1.4 times calm | **12.8** | |
| 150 are cut off; apart; rejoin; are killed; restart | `cut-and-kill` | 7 | **7.5**; 6.1; **11.4**; **7.3**; **9.0** | |
| 150 lockouts at once from one vessel | `vessel-burst` | 10 | **10.8**, **11.3** | |
| 159 send to half; spoil lists | `halvers`; `spoilers` | 20 | **34**; 19.6 | |
| Low orbit | `leo` | 1.3 | **24**, and **4.8** in [a short run](a-round-hop-by-hop.md#slow-rounds) of a later build | **4.9** |
| A plain read of lockouts, in a calm | several | calm's | 5.1 to 6.3 | |
| Those who stayed, as 150 return after three days | `three-days-dark` | 7.7 | | **12.8**, and in this release **14.5**, with [too much traffic](../../docs/known-issues.md#missed-deadlines) |

One machine is out of processor in `leo` and among most liars. The last of 150 was live 18 s after a restart, and 16 s after three days. The goal for each is 30.

## Paths

Among 120, on a busy machine, a dark platform was live through a vessel in 7.7 s, and a node by a second uplink or at a new address in 1.9 s. With two thirds behind NAT the p99 was about 4 s, and 15 to 21 s while they moved.
When every first uplink failed, the next verdict took 11.5 s. [The journal](paths-at-size.md) has each run. Most are of a build with four changes that were not released.

## Cost

| Each node, in `steady` | Goal | Each run |
|---|---|---|
| Cores | 0.035 | **0.045**, **0.053** |
| kbit/s sent, with headers | | 672, 671 |

Signs of isolation are not in those figures. Simulated, with 60 turbines manned among 480, each node takes 14 kbit/s of them and checks 6 signatures a second
(`SIGNS_MEMBERS=480 cargo test -p tidewatch-sim --test stories signs_take -- --nocapture`).

A vessel that [takes only its own farm](../../docs/how-to/interests.md) of 30 among 480 moves **56** to **63** GB a month in a calm and **11** in an idle fleet, for goals of 50 and 10. It writes 2.0 GB a day, and uses **0.029** of a core.
A fade triples its traffic. Each is one run of a few minutes, of `farms` on several machines or `idle-vessels` on one.

Among 120 real nodes with no load, which one client reads once a second, a node uses 0.012 of a core and sends 47 packets a second. That was not measured among 480, where a node has twice the links.
[A tuned build](../../docs/how-to/install.md#installing) used 13% less processor under full load and 23% less when idle, among 84 nodes on a busy machine. No other figure on this page is of a tuned build.

## Reads

These are of a real process with a warm page cache, on a 32-core server that had a load of 80 to 190. Each is the median of five, or of fewer where those took over 10 s.
A gateway's flash, which must fetch a block for each record, has not been measured.

```sh
cargo bench -p tidewatch --bench reads -- history 420 1 [EARLIER_PROGRAM]    # authors, hours
cargo bench -p tidewatch --bench reads -- order 1500 10000                   # lockouts, decisions
```

The history is generated: 5,000 updates a second over 150,000 keys, as one run a second from each author, with no gaps. It is read with `stale=true`, at one member of 480 that runs alone.
The node held a day of 420 authors: 8.2 GB, which it gave 185 MB of index in 104 s after its start.

| Seconds | Goal | |
|---|---|---|
| A trend over an hour: a key of a drawn author; the busiest key | 0.2 | 0.11; 0.12 |
| over a day | 1 | 0.61; **1.3** |
| over an hour that three authors wrote, of two keys of the busiest | 0.2 | **0.6; 0.9** |
| over an hour, of a `fleet/` key that all write | 0.2 | **17** |
| `observed history` of those first two keys, over an hour | | 0.15; 0.38 |
| over a day | | 1.3; 8.0 |
| `observed export` of an hour: 3.5 MB of one author; 147 MB of nine; 556 MB of one of three | | 0.7; 28; 274 |
| One value; a page of them; `observed list` of all | | 0.004; 0.12; 4.8 |
| Status, members or metrics | | under 0.01 |

| Seconds, among four on loopback, with 1,500 lockouts and 10,000 decisions | API | Command |
|---|---|---|
| All lockouts: stale; with its proof | 0.009; 0.5 | 0.18 stale |
| A permit: stale; with its proof | 0.016; 0.6 | 0.6 with its proof |
| One lockout, stale; a decision; its proof; alarms | 0.001 | 0.04 for alarms |
| The whole order as CSV | 0.18 | 0.6 |
| One turbine's part of it, which reads it all | 0.24 | 0.19 |
