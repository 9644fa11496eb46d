# The figures of the old rounds

This was the page on performance until the rounds of lists replaced those that it measures.

The figures are of commit 47d08e0, unless another is named. Many bugs have been mended since, [at a cost](#slower-since). It was built with 32 codegen units, which costs up to a tenth more
processor than the release profile. The nodes were spread over 8-core virtual machines of unequal speed, some 70 to a machine, 43 at 1,000 and 32 on leo.
Cases have one to three runs, and some are shortened. Unless one is called simulated, it is from real processes behind emulated geostationary links (600 ms round
trip, 2 Mbit/s, 0.5% loss), under 5,000 updates a second and 200 decisions a minute. No node is told its link's rate. Time runs from a
proposal's scheduled send until it is final at its proposer. [lab.md](../../docs/contributing/lab.md#reading-the-figures) defines the rest.

```sh
cargo build --release --workspace
target/release/tidewatch-lab run scenarios/steady.toml --out out/steady-1    # or any scenario named below
target/release/tidewatch-lab run scenarios/steady.toml --nodes 250 --out out/steady-250-1
scripts/figures out/*/report.json                                            # the tables and the plots
```

480 nodes need a 32-core machine, and 1,000 need [several](../../docs/contributing/lab.md#several-machines). Each run draws a fresh seed, unless its scenario fixes one, and every run is shown.
A *goal* is what we set out to reach, and a figure that misses it is in bold. The p99 of a phase of 30 s is its worst proposal, or nearly.

## Decisions

| p99 seconds to final | Scenario | Goal | Each run |
|---|---|---|---|
| 480 nodes | `steady` | 3.6 | **3.9**, **4.2**, **4.5** |
| 1,000 nodes | `thousand` | 4.5 | **5.6** |
| 480 on leo | `leo` | 1.5 | 1.3 |
| 100 decisions a second | `rush` | 8 | **37.2** |
| The slowest in flight when 150 are cut off | `cut-and-kill` | 6 | **6.4**, **6.6** |
| The 30 s after 150 are cut off | `cut-and-kill` | 6 | **7.4**, **6.9** |
| The 30 s after 150 are killed | `cut-and-kill` | 6 | **6.6**, **9.2** |
| While 150 rejoin | `cut-and-kill` |  | 6.6, 6.9 |
| 159 lying | `liars` | 20 | **20.8**, **21.0**, 18.4 |

The 1,000 are the calm of `thousand-lost`. Its p99 was 10.4 s after a cut of 312, 12.3 s as they rejoined, and 40.9 s at ten times the decisions with one machine's nodes lost.
With a register and passkeys, `steady` had a p99 of 4.65 s, against 3.93 on the same machines.
On one 32-core machine, for 75 s each (085235c), it had 4.29 and 4.51 with them, and 4.12 and **21.8** without. In that last run the first 40 s were slow, with writes taking
seconds to save, and then it recovered. We did not trace it.

**Many decisions at once are slower than they were.** At bb6666a `rush` had a p99 of 10.1 s, and the peak at 1,000 of 15.5. The machines were short of processor this time.
Simulated, with computing free and no telemetry, one seed of that rush gives 6.7 s now and 7.7 then. We have traced it no further.
`leo` had twice the processor of its earlier run, which gave 4.5 s, so its gain is not shown to be the code's.

The first run of liars is `forge`, the worst character in the simulator, and the others are `forkers`. The last node knew that all 159 forkers were expelled 16 and 25 s after they
began, and the p99 was then 3.9 and 4.0 s. Eighty took 13 and 20 s, and left a p99 of 4.2 and 4.6.

## In bad weather

Nobody tells a node that its link has faded, and proposals made at faded nodes count.

| p99 seconds to final | Scenario | Goal | Each run |
|---|---|---|---|
| A third of the links at 400-900 kbit/s, with 3% loss in bursts | `fade-third` | twice calm | **19.9**, **17.8** |
| Every link at half its rate | `fade-all` | twice calm | **9.3** |
| A storm of alarms in one shared set | `alarm-storm` | twice calm | 4.0 at bb6666a |
| Faults and fades that overlap | `overlapping` | twice calm | **44.4**, **58.9** |

**Weather is where Tidewatch is weakest.** With a third faded, the slowest node learnt a verdict 27 and 28 s late at the p99, and the p99 age of an update was over a minute.
In `overlapping` every return was in time, the slowest in 113 s, but the lab called one of the two runs broken: see [the promises](runs-and-misses-before-0.2.0.md#where-one-has-been-missed).

![Time to final through runs with faults. Grey lines are the faults and their ends.](old-rounds-faults.svg)

## Telemetry, and coming back

| Seconds | Scenario | Goal | Each run |
|---|---|---|---|
| p99 age of an update, calm | `steady` | 5 | 4.8, 5.0, 5.0 |
| after a heal | `cut-and-kill` | 30 | 5.4, 8.7 |
| after a restart | `cut-and-kill` | 30 | 5.5, 5.1 |
| The last of 150 is live, after a cut of minutes | `cut-and-kill` | 30 | 14.0, 13.3 |
| after 72 hours | `three-days-dark` | 30 | 19.6 at bb6666a |
| p99 for a vessel on 128 kbit/s to learn a verdict | `thin-links` | 15 | **46.4** |

The vessels of `thin-links` followed 6 s behind at the median, and took up to 56 s to learn a verdict of their own. In `three-days-dark`, at bb6666a, two of a vessel's own verdicts
took over the minute that a follower is allowed, and those who had stayed had a p99 of 25 s for two minutes after the heal.

## Cost

Traffic is in the fuller direction, headers included. Links and packets grow with the square root of the fleet.

| Each node | Goal at 480 | 250 | 480 | 1,000 |
|---|---|---|---|---|
| kbit/s with decisions alone | 250 | not run | **260** | not run |
| kbit/s, mean |  | 581 | 623, 615, 620 | 731 |
| kbit/s, busiest |  | 816 | 836, 893, 902 | 950 |
| Packets a second |  | 196 | 237, 234, 235 | 302 |
| Links |  | 38 | 50, 50, 50 | 70 |
| Cores, mean | 0.06 | 0.044 | 0.046, 0.049, 0.046 | 0.063 |
| MB, mean |  | 51 | 65, 66, 66 | 90 |

The most traffic at 1,000 over the least at 250, where the goal is 1.3: 1.26.

![Time to final, traffic, CPU and memory against the size of the fleet. The lines join the worst runs.](old-rounds-scale.svg)

## Slower since

The figures above are older than release 0.1.0, whose fixes made the fleet slower. [The journal](what-the-fixes-of-0.1.0-cost.md) has those runs, all of real processes:

| | |
|---|---|
| `scripts/bench 480` on one quiet 32-core machine | A p99 of 11 to 19 s over the whole run, where it had been 8 to 10 |
| The same, for [this release beside 0.1.0](0.2.0-beside-0.1.0.md) | 12.5, 16.7 and 27.6 s, against 11.2, 13.4 and, on a starved machine, 135. In the slowest of ours, observed state did not agree in time. |
| 480 nodes on a machine that was short of processor | A p99 of 120 to 181 s, and missed deadlines |
| `three-days-dark`, at 48 nodes under the load of 480 | Three checks broke: a thin vessel's observed state, twice, and the budget of traffic |

## Against earlier designs

`scripts/bench 480` is 75 s of full load, a cut of 150 nodes for 75 s, and their return. Each earlier design was run in turn with bb6666a. That has not been repeated for 47d08e0.

| p99 to final over the whole run, s | It | bb6666a |
|---|---|---|
| [Every event sent whole](figures-before-sums.md), dde0e02, on one 32-core machine | 5.97, 6.54, 6.25 | **10.01**, 6.30, 6.43 |
| [The baseline](baseline.md), eacc860, on seven 8-core machines | 24.17, 31.32, 18.54 | 6.04, 6.15, 6.41 |

**On this benchmark sums were no quicker than dde0e02.** They sent a fifth less, took 15% more processor, and were founded in 39 s against 24. In the first pair of
runs the machine was at its slowest, and our rejoin fell into rough rounds. The baseline's digests did not all agree in any of its runs. One later run, of 42ba64c on seven machines, gave 5.77.

## Simulated

[The simulator](../../docs/contributing/simulator.md) runs the same node in virtual time, where computing is free. These are of bb6666a, with decisions alone.

```sh
cargo run --release --bin measure -- --nodes 1000
```

| p99 seconds to final | Goal | Each run |
|---|---|---|
| 480 members | | 3.52, 3.56, 3.54 |
| 1,000 members | | 3.96 |
| 3,000 members | 5 | not run |

The journal compares Tidewatch [with `aleph-bft`](against-aleph-bft.md) on the same simulated links, and its sums
[with half-aggregated Ed25519](against-half-aggregation.md).

## What limits it

- **A calm p99** is the wait for the next round, and then three rounds of [two hops each](../../docs/design/architecture.md#from-a-proposal-to-its-finality). On geo,
  the six hops alone are 1.8 s. The rest is relays waiting for their lines, and members for lost packets.
- **The tail** is rough rounds, in which members have seen different things and so sign many bodies. Cuts, fades, liars and a
  short processor all cause them. [The journal](what-keeps-a-round-rough.md) has what they cost.
- **On leo** it is the processor: a round costs each node some 20 ms, and we met the goal only with a quarter of a virtual core for each.
- **Telemetry** gets what decisions leave of a link, so it is the first to fall behind.

## Every run

| Scenario | Nodes | Seconds | Seed | Machines | p50 / p99 / worst to final, s | Promises |
|---|---|---|---|---|---|---|
| `cut-and-kill` | 480 | 300 | 892099202 | 7 | 3.65 / 7.67 / 10.29 | Held. |
| `cut-and-kill` | 480 | 300 | 320441429 | 7 | 3.68 / 6.78 / 9.18 | Held. |
| `decisions-alone` | 480 | 80 | 733241323 | 7 | 3.40 / 3.98 / 4.15 | Held. |
| `fade-all` | 480 | 270 | 175281816 | 7 | 4.87 / 8.64 / 11.18 | Held. |
| `fade-third` | 480 | 270 | 154461893 | 7 | 6.89 / 19.05 / 26.33 | Held. |
| `fade-third` | 480 | 270 | 844470292 | 7 | 5.97 / 16.92 / 18.69 | Held. |
| `forge` | 480 | 100 | 867162707 | 7 | 9.45 / 20.84 / 29.25 | Held. |
| `forkers-80` | 480 | 150 | 651602884 | 7 | 3.75 / 15.23 / 15.73 | Held. |
| `forkers-80` | 480 | 150 | 693886308 | 7 | 3.92 / 18.32 / 22.52 | Held. |
| `forkers` | 480 | 150 | 11098873 | 7 | 3.61 / 20.32 / 22.50 | Held. |
| `forkers` | 480 | 150 | 718479310 | 7 | 3.61 / 16.76 / 18.53 | Held. |
| `leo` | 480 | 100 | 132759016 | 15 | 1.06 / 1.28 / 1.35 | Held. |
| `overlapping` | 480 | 260 | 698368318 | 7 | 11.86 / 43.97 / 49.51 | Held. |
| `overlapping` | 480 | 260 | 21621742 | 7 | 12.80 / 52.03 / 66.06 | **Broken: saved updates survive, lockout rules.** |
| `rush` | 480 | 180 | 271232763 | 7 | 12.27 / 37.23 / 63.72 | Held. |
| `steady` | 250 | 80 | 2550923 | 7 | 3.13 / 3.90 / 4.29 | Held. |
| `steady` | 480 | 150 | 567981143 | 7 | 3.37 / 3.93 / 4.36 | Held. |
| `steady` | 480 | 150 | 859719278 | 7 | 3.55 / 4.25 / 4.67 | Held. |
| `steady` | 480 | 150 | 430694206 | 7 | 3.47 / 4.51 / 5.14 | Held. |
| `thin-links` | 480 | 240 | 166254892 | 7 | 3.58 / 4.30 / 5.07 | Held. |
| `thousand-lost` | 1000 | 320 | 809328241 | 23 | 6.90 / 39.19 / 42.28 | Held. |

Not in the table: `steady --register`, above, and the runs of [a design that lost](singles.md#what-decided-it).
