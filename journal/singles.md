# Singles: two stock signatures in place of one of our own

**Problem.** Events were summed by a [synchronized aggregate signature](sums-along-a-grid.md#a-pairing-for-each-body-the-simulator-was-wrong). No library has it,
so we had put its equations together from `blst`'s operations, and nobody had reviewed them. Whoever signed twice in a round could also be forged in it.
That is too much of our own cryptography under a lockout. It was last in 198eb59.

It was there because plain BLS takes a pairing for each distinct body, and a *rough* round has hundreds.

## Options

| To check a wholly rough round of 480 | Processor | Bytes for each body | |
|---|---|---|---|
| The synchronized scheme | 29 ms | about 60 | Ours |
| Plain BLS (faf49e2) | 110 ms | about 60 | The best for a node with a core to itself |
| Ed25519 for every event | 10 ms | about 125, in smooth rounds too | [The design before sums](figures-before-sums.md) |
| **Plain BLS for shared bodies, and Ed25519 for the rest** | 10 to 15 ms | about 125, in rough rounds only | Chosen |

We tried plain BLS again first, since [rounds had become much smoother](what-keeps-a-round-rough.md) after it lost. It made no difference. The first rounds of a
new fleet are rough, 480 real processes on 32 cores then took 9 s for each round, and no node was ever live. A fleet that we can't run is one that we can't test.

So an author signs both ways, and its relay chooses. The author can't: only the relay sees who else signed the same body. An event that keeps its Ed25519
signature is a *single*. Singles can also be taken out of a sum one by one, so an answer to a want now carries only those that were asked for.

## It costs bytes, and bytes cost time

Simulated, 480 nodes on geo, decisions alone, one seed each. In a calm:

| | A round, s | p99, s | kbit/s of events |
|---|---|---|---|
| The synchronized scheme | 0.88 | 3.5 | 182 |
| **Every body that under three in a line share is a single** | 0.97 to 1.00 | 3.9 | 239 |
| A line of up to three bodies is summed whole (82de9b9) | 0.93 | 3.8 | 213 |
| And an author that is sure to be shared leaves out its second signature (ce808db) | 0.96 | 3.7 | 202 |

We had guessed that twenty singles in a round would not show. But a relay sends 88 packets in one burst, and each byte more in them holds up the whole fleet.
The last row saved bytes and no time. The third won here, and lost on real processes. There a member took 130 to 200 ms from waking to sending its event with singles,
and 220 to 360 ms with smooth lines summed whole, and the bytes did not show at all. That is one run each, on one 32-core machine that was busy with other work too.
We went by the real processes. On a core for each node, the simulator is more likely to be right.

In the first 40 s after a third of the links fade to 400-900 kbit/s, with 3% loss:

| | p50, s | p99, s |
|---|---|---|
| The synchronized scheme | 6.7 | 18.3 |
| Singles | 8.7 | 28.6 |
| Narrow links are sent their sums with no singles | 10.4 | 41.3 |
| And [catching up](behind-in-bad-weather.md) was mended | 9.8 | 23.1 |
| **And a node believes at once that its link has halved**, two builds | 8.6 and 8.9 | 23.1 and 17.6 |
| The same, but with plain BLS for everyone | 6.4 | 13.8 |

The third row is no gain as it stands: a node took 6 to 20 s to say that it was narrow, and was far behind by then. The p99 of these runs is their second worst proposal, and moves by a third with the seed.

**So singles are worse in a fade than what they replace, and plain BLS would be better than either.** We pay that to keep 480 nodes runnable on one machine.
A fleet that is known to have a core for each node could have its relays sum everything, and no other node would need to know.

## What else did not work

All simulated, and never committed.

- **Resting by rank.** In a rough round, those whose last event was missed most rested, as many as the quorum could spare. Rounds were smoother in half the time, and no
  quicker: with ten votes to spare, one lost packet leaves a member short of a quorum, and it waits a round trip.
- **Counting only timely events as votes to spare.** Resting members count latecomers too, and so may rest while the round waits for them. With that mended, the median was 10.0 s against 8.9.
- **No resting, and no patience.** Rounds stayed wholly rough.
- **Longer waits from the start** (a hold of 0.25 of the round trip, in place of 0.12). The first faded round was smoother. Then the faded stopped relaying, and their holes made it rough anyway.
- **A relay sends its line ahead when only one or two are missing**, and those follow. In a calm, four rounds in five wait for a relay that has lost a packet, so we expected a tenth off.
  Rounds took 0.96 to 1.00 s against 0.93: members then can't tell a late event from an absent one, and wait out their grace.
