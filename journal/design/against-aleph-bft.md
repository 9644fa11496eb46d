# Against `aleph-bft`

**The question.** `aleph-bft` is the best-known leaderless DAG library in Rust. Would it have done?

**The set-up.** All figures are simulated. `compare/` is one program that runs either Tidewatch or version
0.45.4 of the library, unchanged, in virtual time. Both get the simulator's own links: 600 ms round trip, 2 Mbit/s each
way, 0.5% loss, the same queues and the same packets. Both carry 200 proposals a minute, timed to final at the
proposer, and computing takes no time. It is a workspace of its own, so the library is never built with Tidewatch.

```sh
cargo run --release --manifest-path compare/Cargo.toml -- --members 64 aleph --round-ms 300
cargo run --release --manifest-path compare/Cargo.toml -- --members 64 tidewatch
```

| Members | `aleph-bft`, best tuning: p50 s | p99 s, each seed | kbit/s out | Tidewatch (bb6666a's rounds): p50 s | p99 s, each seed | kbit/s out |
|---|---|---|---|---|---|---|
| 16 | 1.8 | 2.85, 2.76, 2.80 | **94** | **1.5** | **2.29, 2.41, 2.02** | 126 |
| 64 | 2.6 | 3.84, 3.66, 3.75 | 462 | **2.5** | **3.20, 2.85, 3.30** | **124** |
| 250 | 5.6 | 6.82 | 1,929 | **2.7** | **3.16** | **220** |
| 480 | 18.5 | 22.64 | 2,000 | **2.9** | **3.41** | **311** |

The seeds are 11 to 13, with the tuning that seed 1 chose. The library's run at 480 is an earlier one, of seed 1: its other rows
came out within 0.2 s of what they were then, and that one is too costly to repeat.

**Where it wins.** At 16 members it sends a quarter less. It sends straight to everyone, one hop, where Tidewatch relays over two.

**Against our own earlier designs.** Before [sums](sums-along-a-grid.md), at c82a6f3, Tidewatch's worst p99 of three seeds was 2.06, 3.89, 3.93
and 4.22 s at these four sizes, for 99, 134, 279 and 411 kbit/s. The first sums (73f0d62) had 1.88, 4.37, 5.32 and 6.88 s, and lost to the library at 64.
[Smoother rounds](what-keeps-a-round-rough.md) mended that. They made the fleet of 16 slower and heavier, which we have not traced.

**Where it stops.** Each unit goes to every member and lists every member, so a round costs each
link the square of the fleet. The link is full by 250, with nothing left for observed state, and at
480 a round takes three seconds just to send. It also has no weights, changes of membership or catch-up from a checkpoint.

## Again, with the rounds of lists

The node of f7e1ea2f, and the library run afresh. Simulated, on seeds 11 to 13, and seed 11 alone from 250 up.
The library was patient, at `--round-ms` 1, 300 and 500.

| Members | `aleph-bft`: p50 s | p99 s, each seed | kbit/s out | Tidewatch: p50 s | p99 s, each seed | kbit/s out |
|---|---|---|---|---|---|---|
| 16 | 1.8 | 2.81, 2.79, 2.76 | **94** | **1.7** | **1.90, 2.02, 2.05** | 145 |
| 64 | **2.6** | 3.84, 3.66, 3.75 | 461 | 3.2 | 3.64, 3.60, 3.56 | **121** |
| 250 | 5.6 | 6.81 | 1,928 | **3.3** | **3.67** | **194** |
| 480 | 18.5 | 22.64 | 2,000 | **3.4** | **3.79** | **260** |

**The library now wins the median at 64**, and the p99 there is a tie, given how differently the two are sampled. At 16 it sends a third less.
From 64 up, lists are 0.3 to 0.8 s slower than bb6666a's rounds on these calm links with free computing. Their gain is on
[real processes](in-turn-with-earlier-releases.md).

The library's row at 480 is still the earlier run: we had no 30 GB to spare. Tidewatch's first run at 480 was killed when the machine,
busy with other work, ran out of memory. The row is the second run, of the same seed.

## Again, with 0.4.0

Tidewatch is ee5b466d. The library ran afresh with the same tuning and seeds, except at 480, which is still the earlier run. All figures are simulated.

| Members | `aleph-bft`: p50 s | p99 s, each seed | kbit/s out | Tidewatch: p50 s | p99 s, each seed | kbit/s out |
|---|---|---|---|---|---|---|
| 16 | 1.9 | 2.88, 2.81, 2.71 | **94** | **1.7** | **1.91, 1.99, 2.17** | 146 |
| 64 | **2.6** | 3.84, 3.66, 3.75 | 461 | 3.2 | 4.03, 3.58, 3.82 | **123** |
| 250 | 5.6 | 6.81 | 1,928 | **3.3** | **3.67** | **199** |
| 480 | 18.5 | 22.64 | 2,000 | **3.4** | **3.75** | **277** |

Little has moved, since the release's gains are in processor time and in faults, and this comparison has neither. At 64, two seeds' p99 is 0.3 to 0.4 s worse than before, and at 480 a node sends 7% more. We traced neither.

## How it was tuned

The knob that matters is the least time between units. "Patient" also stops it from asking for and
rebroadcasting units that are merely on their way. Every run of seed 1, as p50 / p99 s:

| Least time between units, ms | 16, patient | 16, default | 64, patient | 64, default |
|---|---|---|---|---|
| 1 | 1.8 / 2.7 | 1.8 / 2.8 | 2.6 / 3.8 | 2.6 / 4.2 |
| 300 | 2.0 / 3.0 | 2.1 / 3.0 | 2.6 / 3.7 | 2.6 / 3.8 |
| 400 | 2.4 / 3.4 | 2.4 / 3.4 | 2.7 / 4.1 | 2.7 / 3.8 |
| 500 (its default) | 2.8 / 4.0 | 2.8 / 3.3 | 2.9 / 3.8 | 2.9 / 3.7 |
| 700 | 3.9 / 4.5 | 3.9 / 4.5 | 3.9 / 4.8 | 3.9 / 4.8 |

At 250, patient: 5.6 / 6.8 at both 500 and 800 ms, and 6.4 / 9.1 at 1,100; default at 500: 5.7 / 6.9.
At 480, patient: 18.8 / 22.7 at 500 ms and 18.5 / 22.6 at 3,100. We had expected
patience to matter on full links. It made no difference worth the name.

## How far to trust it

- **The links are the same, but the transports are not.** The library brings none, so we gave it an ideal one: no
  acknowledgements or handshakes, and a lost packet holds up only its own message. Tidewatch has the simulator's model of
  QUIC, and its bytes include a trickle of observed state. There are no vessels, since the library needs every pair to connect.
- **The library's runs are short at scale.** It keeps every unit's parents, so 480 members
  took about 30 GB and 20 minutes for under a minute of virtual time, even with hashes shortened in memory.
  Its proposals were timed over 60 s at 16 and 64, 15 s at 250 and 10 s at 480 (`--window-s`). To get a p99 from so few
  rounds, we time a proposal made at every 10 ms of every member.
- **Tidewatch's p99 is of about 200 real proposals** in 60 s, so it is the second or third slowest. That sees rare delays less
  well than the library's sampling does.
