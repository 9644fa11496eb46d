# Sums against half-aggregated Ed25519

**The question.** [Sums](sums-along-a-grid.md) cost a second key, pairings, and a scheme that no library has. Half-aggregation needs none of
those: it packs n Ed25519 signatures as their n nonces and one scalar, 32n + 32 bytes. But it stays linear in the fleet. Is the
difference worth the price?

**What we built.** Commit **1cf1895**, which 0c04275 takes back, gives the grid of a3f2f5d a half-aggregate's size and limits:

- A sum of events is padded on the wire to 32 bytes for each signer, and 32 more.
- Only a relay, which holds its line's single signatures, can make one. Nobody can add two or split one, so each is kept and served as it came.
- An answer leaves out the nonces that its asker holds, and is made of the aggregates that need the fewest.
- A node reckons with those bytes when it judges whether its link can carry the rounds.

**What we did not.** There is no half-aggregation arithmetic: the checks are still those of the simulator's stand-in, and take no time in
either design. So CPU is not compared, and it would favour half-aggregation. Attestations stay sums, and evidence is not padded, so we
ran no forkers. The waits and the rule for resting are those that were tuned for sums. We did not try half-aggregates on the earlier
way of spreading events, or by rows alone, which would halve their bytes and lose the second path.

## The figures

All are simulated, on geo, with decisions alone, from **one seed each**. A cell has some 140 proposals, so its p99 is its second slowest.
A fade is a third of the links at 400-900 kbit/s, with 3% loss in bursts, for 40 s. Traffic is what a node sends.

```sh
cargo run --profile swarm --bin measure -- --nodes 480 --seed 7101 --fade 0.333 --kbit 400-900 --burst-loss 0.03 --fade-seconds 40
cargo run --profile swarm --bin measure -- --nodes 200 --seed 7104 --fade 0.333 --kbit 400-900 --burst-loss 0.03 --fade-seconds 40
cargo run --profile swarm --bin liars -- --nodes 120 --liars 39 --seconds 60 --seed 7202 scatter forge withhold
cargo run --profile swarm --bin liars -- --nodes 480 --liars 159 --seconds 30 --seed 7201 withhold
```

| | Sums: p50 / p99 s | kbit/s | Half-aggregates: p50 / p99 s | kbit/s |
|---|---|---|---|---|
| 200, calm | 3.1 / 4.4 | 165 | 3.1 / 5.2 | 264 |
| faded | 5.6 / 9.8 | 157 | 5.8 / 10.0 | 213 |
| the 20 s after | 3.6 / 13.1 | 147 | 3.3 / 6.0 | 237 |
| 480, calm | 5.0 / 7.4 | 260 | 5.2 / 8.5 | 386 |
| faded | 7.2 / **10.8** | 341 | 11.7 / **45.2** | 562 |
| the 20 s after | 5.0 / 7.1 | 285 | 7.1 / 29.1, with 5 of 69 still pending | 514 |
| 39 of 120 `scatter` | 8.8 / 22.8 | 198 | 9.1 / 16.4 | 224 |
| `forge` | 9.9 / 16.6 | 235 | 10.6 / 24.3 | 261 |
| `withhold` | 4.8 / 9.5 | 197 | 5.4 / 12.0 | 252 |
| 159 of 480 `withhold` | 8.7 / 22.0 | 603 | 9.5 / 20.6 | 741 |

We began both at 1,000, and stopped them for want of processor time before either fleet was founded. By arithmetic alone, the nonces
there are 64 kB a round by the two paths, or 500 kbit/s at a round a second, which is all that many faded links have.

## What we chose

**Sums, for the fade at 480.** There half-aggregates overflow the faded links, answers to wants take five times the bytes, and the fleet has
not recovered 20 s after the sky clears. With sums it has.

Elsewhere they win on bytes, by a tenth to nearly half, and on little else. Under liars, and at 200 members, the times are a draw: each design has
the worse p99 in some row. For a fleet of 200 we would take half-aggregation, and be rid of BLS.

We had expected sums to be clearly quicker in calm weather too. But in this seed both calm fleets of 480 were in rough rounds, with 228
and 97 bodies in the last. Then the bodies take more bytes than the signatures, and summing does nothing for those.
