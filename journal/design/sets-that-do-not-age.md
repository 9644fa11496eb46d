# Sets that do not age

A review of `dde0e02` had every node raise and clear alarms in one `fleet/` set. On 480 real processes they ran out of
CPU and failed 72% of writes. With the set made private the p99 of lockouts was 8 s. The same review found that one
member could remove an element ahead of every future insertion, and make others' insertions fail.

All three came from one place. A removal left a note, "this author's stream, through this sequence". Notes were kept
for good, since nothing told a remover that its note was no longer needed. A liar could write any sequence in one. And
each write built the whole set from every author's notes, to check its type.

## What we chose

**A tombstone names one write, by a tag that can't be guessed.** This is the observed-remove set of Shapiro et al. as
published. Our "through" was a saving on it, and was the hole. An exact place is not enough either, since the next ten
thousand places are easy to list. So each batch that writes a shared key has a random 32-bit nonce. A register's
overrides had the same hole, with times for sequences, and now use the same tags. So does deleting a key.

**Garbage goes in two steps, on writes that were being made anyway.** The inserter sees the tombstone and drops its
insertion. The remover sees that and drops its tombstone. Nobody waits for all members, which a dark vessel would stall.

**Nobody's write is checked against another's.** A key holds one value of each type, as a Riak map does. Looking for
relatives, we found that one member could also have others' adds refused, by filling a counter.

| Not built | Why not |
|---|---|
| A version vector for each set, and no tombstones | It is "through" again, so a liar can claim any. It is also 480 entries in each of 480 cells. |
| Causal lengths, one integer an element | A liar writes the greatest. And a removal would take insertions that it had not seen. |
| Drop a tombstone once every member has it | One member that is away stops all collection. |
| A write of another type deletes what it saw | One mistaken `set` would clear the whole fleet's alarms. |
| A cell for each element | A change would cost its own size exactly. But the dictionary only grows between compactions, and alarms would churn it. |

## What it costs

`cargo bench -p tidewatch-observed --bench alarms`: 120 replicas in virtual time, with real CPU on a machine that was busy
with other work. One run each, and two runs of one build differed by up to a fifth in the
last third, and by 45% in the first. Signatures are checked once for all
replicas, so a real node adds the same to every column. With *own alarms* a node clears only what it raised. With the *same
codes* all draw from one list, and most removals take another's insertion.

Thousandths of a core for each node, in the last third of the run:

| | Notes, `d688c69` | Tombstones, `0f026f7` | With an index, `d16e125` | Changed in place, `95de6f1` |
|---|---|---|---|---|
| **250 updates a second, 1,000 codes, 180 s** | | | | |
| Own alarms, private | 1.4 | 1.6 | 1.5 | 1.4 |
| Own alarms, shared | 2.2 | 2.1 | 2.2 | 1.8 |
| Same codes, private | not run | not run | 7.7 | 1.6 |
| Same codes, shared | 18 in the first third, then stopped | 4.1 | 3.3 | 3.0 |
| **2,500 a second, 10,000 codes, 45 s** | | | | |
| Own alarms, private | 4.5 | 4.7 | 4.7 | 4.6 |
| Own alarms, shared | 11 | 10 | 6.1 | 5.4 |
| Same codes, private | not run | not run | 35 | 6.8 |
| Same codes, shared | 102 in the first third, then stopped | 119 in the second, then stopped | 28 | 26 |

"Stopped" runs did not finish in seven or eight minutes.

We guessed that collecting garbage would be enough (the second column). It stops the ageing, but each write still read
every author's cell, and in a storm that is most of the cost. The index keeps what those cells say, and corrects it for
the ones that changed. Then the private control surprised us: a private set of hundreds of elements cost *more* than the
shared one, because every node unpacked all of it for each change. Now a change is spliced into the packed bytes.

A shared set now costs 1.2 to 1.3 times a private one when nodes clear their own alarms, and 1.9 to 3.9 times when they
clear each other's. On the link that is 1.05 to 1.2 times, and 1.4 to 2.1. Under the lab's usual mix (`--bench cost`, 120
nodes) an update went from 7.56 to 7.66 bytes, by the nonce on the 2% that add to a shared counter.

## What is left

- A change still scans and hashes its author's live part of the set, which is at most 256 KiB.
- Authors reach a reader in any order. One that has the remover's pruned cell and not yet the inserter's shows the
  element again until it has. Tombstones last at least 15 s, so that ordinary delays don't do this.
- A liar that never drops its insertions keeps others' tombstones alive. At some 45,000 a remover's cell is full, and its
  removals from that set are refused with `full`.

On 480 real processes (bb6666a, `alarm-storm`), the p99 to final was 4.0 s in the storm and 3.9 s around it. No write failed, and a node used 0.046 of a core in it and 0.045 before.

## Deleting keys

A slot in the dictionary is how a run or a patch names a key, so it can't simply be reused. A deleted key keeps its slot
until 10,000 have, and then the author compacts. That costs every other node a fetch of its pages, which is why the quota
(200,000 live keys) lies below the bound that others enforce (220,000). The same margin lets a full node remove and delete.

The one way that we found for a `remove` to answer 200 and leave the element needs two branches, too large to join: it was
on the one that the node was not writing. Such a branch is now treated as another author's, and gets a tombstone.
