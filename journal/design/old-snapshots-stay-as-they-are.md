# Old snapshots stay as they are

## The problem

Observed state became a set of immutable entries. Disks of format 8 hold cells, in snapshots that their authors signed, and
some of those authors will never sign again. The move had to keep every value and all history, and be safe if killed.

## Options

| Option | Outcome |
|---|---|
| Convert each log at the first start, and keep the original bytes beside a dead author's converted state | Begun, and dropped. Each snapshot had two forms, and the conversion had to be atomic across the log and every closed segment. |
| Have each author write its state again | Loses what the dead wrote. |
| Convert nothing: read old cells as entries with the same dots, and replay old runs by a frozen fold | Chosen (`format8.rs`). Signatures hold, old snapshots travel as pages, and there is no step at which to be killed. |

The cost is that `format8` stays for as long as any dead author's snapshot does.

## How it was checked

Before the old reader was deleted, its own tests recorded every disk that they left, with its answer and history for each key:
14,573 fleets and 245,339 readings. 297 of them are in `crates/observed/tests/disks-8`, and `replication/format8.rs` reads those.
That sample leaves out liars' stories, and has none of the last three rows below.

| Of all that were recorded, the reading is | |
|---|---|
| The same | 242,226 |
| The same, but for a mark's author and time, which are now the value's | 1,883 |
| In doubt, with the old reader's guess among what is shown | 835 |
| The same `fleet/` value, with another of two concurrent units, authors or times | 94 |
| Different, in a state that a liar forged | 297 |
| An empty set where there was none | 3 |
| Gone: a `fleet/` value of a former key that the old reader had brought back | 1 |

The recordings found two faults in our first reader. It did not heed the old format's overrides, so replaced values came back.
And history lent a reading the unit of another disk, even one that a later key had given. That showed in only 30 of all the
histories, and in none of the sample.

Every key's history now has the same updates as before. In 19 the same gaps were listed more or less often, or elsewhere,
until old-gaps (below) was mended. Disks that were never joined may be listed in another order, and are then said to be `unordered`.

To record more, apply `old-snapshots-recorder.patch` to da2b0bd, and run its `replication` tests with `RECORD_TO=FOLDER`. A file for
`DISKS_8` is zlib of the number of recordings, as a varint, and then the recordings.

## What the first reader missed

Each has a recording of da2b0bd in `crates/observed/tests/disks-8-rare`. The tests of the first two failed before they were mended.

**A set that was deleted whole came back.** With no room for 20,480 more tombstones, a deletion named each member's cell by a hash
of all its dots. Such a tombstone looks like any other, so the deleter's cell alone can't say that it is one, and going by its
place would take earlier elements for an ordinary removal. A reader now hashes a branch's entries when a tombstone names the place
of its last write with another nonce (`format8/wholes.rs`). We hash entries, and not the old bytes, because a join packs a cell again.
As in da2b0bd, the owner drops what was taken at its next write, and the deleter keeps the tombstone until then.
The recording has 22,001 elements of three members. The recorder's limit on size was lifted for it, and it has no history.

As in da2b0bd, a cell that its owner changes before it hears of the deletion has another hash, and all of it stays.
Unlike there, a counter under the same key is not found if a join brought all its totals, since no entry has its last write. No test has either.

**A repeat counted twice, with no doubt shown.** Two lost disks had each taken one batch that adds 5. da2b0bd's readers said 10 too,
until the author joined the two. But after an upgrade the author's join would have left 10 for good. An old fingerprint is now
a receipt. One of a batch that adds does not say how much, so the sum stays and is in doubt, as is any other counter whose total spans
that batch, until it is deleted. Some fingerprints do list their adds, but by another hash of the key, and we don't read those.

**The three empty sets and the value that is gone stay so.** They are in two fleets, and in both da2b0bd's own nodes disagreed.

- Two disks of one member each left an empty set, and a deletion saw only one. Three nodes merged the two by the clock, and found
  none. The member had joined them, and there da2b0bd gave the empty set. Now all four do.
- A member replaced its value under each of two later keys, and the last was taken away. One node had lost the tombstone for the
  first, and showed it again. The other three did not. To give the old answer would be to bring back a replaced value.

## old-gaps

All 19 histories are of one fleet (`gaps-again`). Each author has the same updates in the same order, and the same gaps.
We first asserted one order for all authors, and that is not so: two may be interleaved differently. A gap is told
once for each turn in which the log is read, so da2b0bd repeated them too. In those that we looked at, one is now told once more.
Its author had two branches that were never joined, each of which had numbered its own disks. We merged the two numberings, which mean nothing to each other,
and so made one more era. Only one counts now, as in da2b0bd, and the 19 histories are the same line for line.
