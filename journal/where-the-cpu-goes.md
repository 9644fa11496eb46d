# Where a node's CPU goes

**The problem.** A node may use 0.05 of a core. At 480 it used 0.038 on geo, but 0.053 on leo. The
same code used 0.055 on geo on virtual machines whose hosts were busier, so the margin was thin.

**How we looked.** `perf record -g` for 15 s, on the 80 real nodes of one machine in a fleet of 480.

| Share of a node's CPU, % | geo | leo |
|---|---|---|
| Checking signatures | 26 | 28 |
| of which, unpacking curve points | 12 | 13 |
| Folding observed updates | 12 | 8 |
| Hashing each event's parents | 9 | 9 |
| QUIC and the socket | 9 | 8 |
| Choosing and packing what to send | 6 | 8 |

Nothing else reached 4%. Page faults took 2%, most of them under large batches of signatures.

## What we changed

- **The parents' digest is of a table, and not a list.** BLAKE3 hashes 16 chunks of 1 KB in one wide
  pass, but 480 hashes are 15 chunks, which take several narrower ones. A table padded to a power of two
  has more bytes and takes one pass. On geo, BLAKE3's two hot loops fell from 8.6% of the profile to 5.3%.
- **Signatures are checked 32 at a time.** Batches of 64 were [no cheaper than 16](what-the-build-saves.md)
  for each signature, and a forgery now spoils less.
- **Encodings and lists of members start with room**, where they grew from nothing.
- **Rounds may take 550 kbit/s at most, not 750.** This binds only on links faster than geo, in fleets of
  over 180. With 750, real nodes on leo sent 1,228 kbit/s, over their limit. Simulated at 480, the change
  takes the p99 from 1.6 s to 2.1 s, where 3 s is allowed, and saves a quarter of the rounds and their bytes.

We cannot state the gain of the first three in cores. The run after them used 0.048 on geo and 0.071
on leo, against 0.055 and 0.075 before, but on other machines, and machines differ by more than that.

## What we tried and left

Each row compares builds *within* one fleet of 120 real nodes under full load, 24 nodes to a build, over
40 s. The figures are cores of the node's own thread, with a standard error under 1%.

| As shipped | Variants |
|---|---|
| 0.0347, 42 MB | jemalloc 0.0351, 40 MB. tcmalloc 0.0339, 51 MB. The C library's 0.0378, 36 MB. mimalloc, never returning memory, 0.0344, 46 MB |
| 0.0310 | Fat LTO 0.0301. A tick of 25 ms 0.0296, of 33 ms 0.0278, of 50 ms 0.0259 |

- **Another allocator.** mimalloc's fast path was 5% of the profile. We guessed that it hands out cold
  blocks, and that an allocator which reuses the last one freed would win. Neither did by enough.
- **Fat LTO** buys 3%, and a cold build with it took five minutes.
- **A slower tick** buys 5 to 16%, and adds half of the difference to every hop.
- **Holding acknowledgements one tick longer** on leo saved 4% of the packets at 30 nodes. It leaves no
  margin before the peer resends.
- **Keeping members' keys unpacked** would save about 6%. `ed25519-zebra` unpacks them in every batch, so we
  would have to write the batch equation ourselves. We would sooner pay.
