# Every signature is a snapshot

## The problem

Three days dark is 1.3 billion updates, so catching up must cost the size of the state. That takes
snapshots. Our first sketch had each author sign one now and then, beside its stream, and listed
what must then converge: a snapshot that contradicts its stream, the tail of an old stream that
arrives after a newer snapshot, and a fork. A dead author would also leave its last updates outside
any snapshot for ever.

## Options

Only the last was built. The others were put aside on paper.

- **Snapshots beside the stream.** A node that followed the stream and one that took the snapshot
  can differ under a liar, and neither can tell. Each such case needs a rule of its own.
- **Sign a running sum of the cells' hashes.** It is the cheapest to update, but a relay can forge
  a 256-bit sum, and a safe one is 2 KB wide for each update.
- **Sign the hash of the pages, and check it only in snapshots.** The same silent difference.
- **Sign the hash of the pages, and have every receiver work it out.** The hash never travels: the
  signature simply fails unless the receiver came to the same state as the author.

With the last, an author's state on a node is the greatest of the snapshots that it has seen, by
version vector and then by hash. A fork, a false snapshot and an old disk are all just snapshots, and
no rule mentions them. Any holder can serve a snapshot at any signed place.

The price is that every node rehashes each page that a run touches. Keeping the pages packed in
memory, as the very bytes that are hashed, stored and sent, keeps that small and gave the rest for
free: a batch is all or nothing because folding makes a new value, and a reader shares the pages.

## Figures

Simulated, 480 nodes, 5,000 updates a second in about three batches a second from each author,
150,000 keys that are already defined. Bytes are whole messages with signatures and probes, without
the transport's.

| Readings | On the wire | On disk |
|---|---|---|
| La Haute Borne SCADA | 7.70 B an update, 306 kbit/s | 8.44 B |
| Random, two decimals | 8.40 B, 336 kbit/s | 9.11 B |

The disk figure leaves out the state that opens each segment, which adds about half as much again.
The simulated replicas took 12 MB each. Real processes grew by about 25 MB as their keys filled.

A new key costs its spelling once. The lab's load meets its keys for the first time during its first
minutes, and it shows: a real node among 100 took in 774 kbit/s in all at first, and 518 later.

One real node's durable ingest, on 150,000 keys. It was one run, on 32 cores with a load average of
140, clients included.

| Clients | Batch | Updates a second |
|---|---|---|
| 1 | 1 | 235 |
| 8 | 100 scattered keys | 69,000 |
| 8 | 1,000 scattered keys | 126,000 |
| 8 | 1,000 neighbouring keys | 672,000 |

So the aim of 200,000 is met for sweeps of neighbouring keys, and missed for scattered ones, where
nearly every update rewrites a page of its own. Killed after that, the node started again in 0.2 s.

## Wrong guesses

**That it would take 0.008 of a core.** The benchmark's node took 0.015 at best, by the wall clock of
an overloaded machine, and no quiet figure was taken. In a profile of 90 real nodes, folding was a
quarter of all that a node did. A third of that was copying an author's dictionary for each new key.

**That a run's bytes bound its work.** A few bytes that each touch a large set make every node repack
megabytes, on the thread that votes. Folding now counts its effort. A run that would take too much
comes as pages, and an author that takes more than its share waits.

**That a place names a snapshot.** Recent runs were found by the place that they ended at. After a
fork, a node that had moved to the winner went on serving the loser's run for that place, and its
neighbour never converged. The fork test found it. They are now linked by hash.

## Do the tests notice?

Five bugs were planted: no tie-break between forks, a counter join that ignores the further branch, a
set join that brings removed elements back, no check of signatures, and claiming before the flush.
The last passed every test, so one was added in which the neighbours' disks stall. All five now fail.
