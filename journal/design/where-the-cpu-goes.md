# Where a node's CPU goes

> *Partly superseded.* Its batch equation went with [sums and evidence](sums-and-evidence.md#the-batch-equation).

**The problem.** A node at 480 may use 0.05 of a core. On virtual machines with shared processors it used 0.047 to 0.051
in steady running, and up to 0.057 in bursts and on leo. A first try at tuning gained nothing that we could measure.

**How we looked.** All figures are of real processes unless they say otherwise. We ran `perf record -g`, kernel included,
on the nodes of one machine in a fleet of 480. Machines of one kind differ by a quarter, so builds are compared *within*
one fleet, where each node draws its variant by lot.

| Share of a node's CPU on geo, % | Before, at 0.049 | After 22f3141, at 0.037 |
|---|---|---|
| Checking signatures | 32 | 23 |
| of which, unpacking curve points | 12 | 8 |
| QUIC and the socket | 14 | 16 |
| Folding observed updates | 12 | 14 |
| Hashing each event's parents | 3 | 4 |
| Elections and the ledger | 3 | 4 |
| The API's and the disks' threads | 5 | 7 |

## What each choice is worth

One fleet of 480 on seven machines, over 45 s, with 92 to 102 nodes to a variant. The standard error is 0.0002.

| | Cores | Peak MB |
|---|---|---|
| **As chosen** | **0.0372** | 45 |
| With `ed25519-zebra`'s batches | 0.0407 | 45 |
| A tick of 30 ms | 0.0399 | 45 |
| A tick of 20 ms, as before | 0.0433 | 45 |
| Freed pages kept for 100 ms | 0.0368 | 47 |

**A tick of 40 ms saves 14%.** Each waking finds the caches cold, and a longer tick makes larger batches. We had twice refused
it, because each hop waits for half of it. But an event also lingered 80 ms for others to share its packet, and a tick
gathers them just as well. So the linger gave up what the tick took.

| Simulated p50 / p99 to final, s | Tick 20, linger 80 | **Tick 40, linger 40** | Tick 40, linger 80 |
|---|---|---|---|
| 64 nodes | 2.90 / 3.44 | 2.89 / 3.52 | 3.02 / 3.56 |
| 160, scaled to behave as 480 | 3.40 / 4.06, 3.41 / 4.00 | 3.43 / 4.01, 3.42 / 4.00 | |
| The same with a third cut off | 4.09 / 5.65 | 4.18 / 5.80 | 4.19 / 5.43 |
| The same as they rejoin | 3.53 / 4.99 | 3.59 / 5.97 | 3.67 / 6.54 |

The last two rows are one seed each, and their p99 is nearly the worst proposal. Real nodes at 480 gave 3.6 / 4.4 s in steady running,
against a p99 of 4.3 to 4.4 before. The price is 2 to 6% more bytes with decisions alone, up to 480 members, and 0.1 s in a simulated 120 on leo.

**Keys kept unpacked save 9%.** The library unpacks each key again for every batch, so `fleet/src/batch.rs` has the batch equation itself,
on the same curve library. We had once said that we would sooner pay. What makes it bearable is that it can only say "all hold".
Otherwise the library judges each signature, and tests hold the two together on the odd points that ZIP-215 allows.
(We have since [gone back to the library](sums-and-evidence.md#the-batch-equation).)

**Batches of 31, or of 95 and more.** A batch of 32 has 65 points, whose tables grew to twice the room that they needed, in fresh pages each
time: 4% of the profile. From 95 on, the curve library uses no tables. With kept keys and a warm cache, in µs for each signature:

| Batch of | 4 | 15 | 31 | 60 | 96 | 160 | 320 |
|---|---|---|---|---|---|---|---|
| | 14.0 | 12.2 | 10.0 | 10.0 | 8.8 | 8.2 | 7.7 |

**Work that was needless.** These shares are from profiles, and we did not measure the gains one by one.

| | Share before, % | Now |
|---|---|---|
| A proposal's signature was checked again when it was judged | 2.3 in a burst of decisions | The last 1,750 or more are remembered |
| A read of one author's keys searched every author's | 1.5 | Only the owner's |
| A write to a shared key searched all of every dictionary | 1.1, mostly on the busiest nodes | Only their shared keys |
| A patch gave each cell a buffer of its own | 2 in a burst of updates | One for all |

**Rounds may take 500 kbit/s.** This binds only on links faster than geo, where it is the rounds that cost most. The three runs of 480 on leo shared their machines.

| | Cores | kbit/s | Packets a second | p99 to final, s |
|---|---|---|---|---|
| 550 kbit/s | 0.047 | 1,022 | 345 | 2.3 |
| and [fuller packets](time-to-fill-a-packet.md) | 0.046 | 1,001 | 283 | 2.2 |
| **500 kbit/s**, and fuller still | 0.043 | 935 | 258 | 2.4 |

With 750 kbit/s the p99 had been 1.6 s, but nodes sent 1,228 kbit/s, over their limit.

## What we tried and left

- **Reusing the parents' digest** of an event that cites the same set (1175358). The digest's cost fell by only a tenth: few events cite
  exactly the same parents. It stays a table padded to a power of two, which BLAKE3 takes in one wide pass.
- **Keeping freed pages for 100 ms** (22f3141) saved 1 to 3%. After a burst of updates nodes held 59 MB, where it had been 52, and an aged fleet has no such room.
- **Fat LTO** buys 3%, and a cold build with it took five minutes.
- **Another allocator.** Against mimalloc's 0.0347 at 120 nodes, jemalloc took 0.0351, tcmalloc 0.0339 with 9 MB more, and the C library's 0.0378.
- **Holding acknowledgements one tick longer** on leo saved 4% of the packets at 30 nodes. It leaves no margin before the peer resends.
- **Skipping an event's signature** once others have cited it, which we did not build. A node must cite nearly all of a round before anyone's citations of it
  arrive, and to cite a forgery would make its own event unreadable.

## What the longer tick broke

Some rates had been one act for each tick, and quietly halved: the sweep of history, and the trickle by which a node with a full uplink gets its own updates out. Their tests
stepped at 20 ms by a constant of their own, and so still passed until a review moved them to 40. The liars' floods would have halved too, and made every test of them
easier. They now act twice in a tick.

## What is left

- **The busiest node** takes eleven times the mean of its clients' writes, and 0.049 to 0.053 of a core in steady running.
- **A burst of updates** took 0.045 to 0.050, depending on the machines.
- **A return after three days** also serves and stores the whole order. In an aged fleet of 64, that was about 0.01 of a core, spread over SQLite, hashing and deflate. Only a slower sweep would
  remove much of it.

## Wrong guesses

We expected a tick of two speeds to be needed, fast for relaying and slow for the rest, and one slow tick was enough. We expected most events to cite the same parents. And we had
concluded that larger batches gain nothing, from sizes that all lay below the library's better method.
