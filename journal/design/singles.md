# Singles: two stock signatures, and why they lost

**Problem.** Events are summed by a [synchronized aggregate signature](sums-along-a-grid.md#a-pairing-for-each-body-the-simulator-was-wrong). No library has it,
so we put its equations together from `blst`'s operations, and nobody has reviewed them. That is more of our own cryptography than we want under a lockout.
It is there because plain BLS takes a pairing for each distinct body, and a *rough* round has hundreds.

**Outcome.** We built a way to do with stock signatures alone (921f2ee, and 88ea035). It was far slower, and the synchronized scheme stays.

## Options

| To check a wholly rough round of 480 | Processor | Bytes for each body | |
|---|---|---|---|
| **The synchronized scheme** | 29 ms | about 60 | Kept |
| Plain BLS (faf49e2) | 110 ms | about 60 | The best for a node with a core to itself |
| Ed25519 for every event | 10 ms | about 125, in smooth rounds too | [The design before sums](figures-before-sums.md) |
| Plain BLS for shared bodies, and Ed25519 for the rest | about 12 ms, reckoned | about 125, in rough rounds only | Built, and lost |

We tried plain BLS again first, since [rounds had become much smoother](what-keeps-a-round-rough.md) after it lost. It made no difference. The first rounds of a
new fleet are rough, 480 real processes on 32 cores then took 9 s for each round, and no node was ever live. A fleet that we can't run is one that we can't test.

So an author signed both ways, and its relay chose, since only the relay sees who else signed the same body. An event that kept its Ed25519
signature was a *single*. Singles could be taken out of a sum one by one, so an answer carried only those that were asked for.

## It costs bytes, and bytes cost time

Simulated, 480 nodes on geo, decisions alone, one seed each. In a calm:

| | A round, s | p99, s | kbit/s of events |
|---|---|---|---|
| The synchronized scheme | 0.88 | 3.5 | 182 |
| Every body that under three in a line share is a single | 0.97 to 1.00 | 3.9 | 239 |
| A line of up to three bodies is summed whole (82de9b9) | 0.93 | 3.8 | 213 |
| And an author that is sure to be shared leaves out its second signature (ce808db) | 0.96 | 3.7 | 202 |

We had guessed that twenty singles in a round would not show. But a relay sends 88 packets in one burst, and each byte more in them holds up the whole fleet.
The last row saved bytes and no time. The third won here, and lost on real processes. There a member took 130 to 200 ms from waking to sending its event with singles,
and 220 to 360 ms with smooth lines summed whole, and the bytes did not show at all. That is one run each, on one 32-core machine that was busy with other work too.

In the first 40 s after a third of the links fade to 400-900 kbit/s, with 3% loss:

| | p50, s | p99, s |
|---|---|---|
| The synchronized scheme | 6.7 | 18.3 |
| Singles | 8.7 | 28.6 |
| Narrow links are sent their sums with no singles | 10.4 | 41.3 |
| And [catching up](behind-in-bad-weather.md) was mended | 9.8 | 23.1 |
| And a node believes at once that its link has halved, two builds | 8.6 and 8.9 | 23.1 and 17.6 |
| The same, but with plain BLS for everyone | 6.4 | 13.8 |

The third row is no gain as it stands: a node took 6 to 20 s to say that it was narrow, and was far behind by then. The p99 of these runs is their second worst proposal, and moves by a third with the seed.

The quicker belief is kept. With plain BLS it took the p99 from 17.8 s to 13.8.

## What decided it

Real processes at full load, on like machines within an hour. Seconds, as p50 / p99 in each run.

| | Singles (921f2ee) | The synchronized scheme (47d08e0) |
|---|---|---|
| Calm, 480 | 3.5 / 4.4 | 3.4 / 3.9, 3.6 / 4.2 and 3.5 / 4.5 |
| While 150 rejoin | 6.5 / 17.9 and 11.4 / 23.9 | 4.6 / 6.6 and 4.6 / 6.9 |
| After 150 are killed | 4.1 / 17.3 and 6.9 / 19.6 | 3.6 / 6.6 and 3.5 / 9.2 |
| A third faded | 8.0 / 17.7 | 7.8 / 19.9 and 6.7 / 17.8 |
| Calm, 1,000 | A median of 16 to 44, with most nodes not live. We stopped it | 4.0 / 5.6 |
| 1,000, with plain BLS wherever singles would not fit the link (88ea035) | No node became live on 200 virtual cores. Simulated, 3.7 / 4.9 | |

On one 32-core machine, in turn with [dde0e02](figures-before-sums.md), the benchmark's p99 was 9.57, 10.38 and 11.05 s with singles, against 5.48, 5.45 and 5.29.

A rough round of singles fills a 2 Mbit/s link for most of a second at 480, and overflows its modem at 1,000. That makes members late, and the next round rough.
We had traded a loop through the processor for a loop through the link, and the link is real in every fleet.

**Our mistakes.** The simulator had shown a rejoin as good as before (4.7 s), but with decisions alone, and telemetry is what fills the link then. One real run ended
in rough rounds that never cleared, and we put that down to a busy machine. And we did not try 1,000 until the end, though the first table's arithmetic says that it can't fit.

## What is left to try

- **Plain BLS, on a core for each node.** It has the fewest bytes, and is all the library's. We can't afford to measure it: it needs several hundred cores for 480.
- **Singles without their hashes.** A node that holds a body's parents can work its hash out. That leaves about 90 bytes, but a sum could then not be checked until it was read.
- **A review** of the forty lines in `fleet/src/bls.rs`.

## What else did not work

All simulated, and never committed.

- **Resting by rank.** In a rough round, those whose last event was missed most rested, as many as the quorum could spare. Rounds were smoother in half the time, and no
  quicker: with ten votes to spare, one lost packet leaves a member short of a quorum, and it waits a round trip.
- **Counting only timely events as votes to spare.** Resting members count latecomers too, and so may rest while the round waits for them. With that mended, the median was 10.0 s against 8.9.
- **No resting, and no patience.** Rounds stayed wholly rough.
- **Longer waits from the start** (a hold of 0.25 of the round trip, in place of 0.12). The first faded round was smoother. Then the faded stopped relaying, and their holes made it rough anyway.
- **A relay sends its line ahead when only one or two are missing**, and those follow. In a calm, four rounds in five wait for a relay that has lost a packet, so we expected a tenth off.
  Rounds took 0.96 to 1.00 s against 0.93: members then can't tell a late event from an absent one, and wait out their grace.
