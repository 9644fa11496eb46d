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

Every key's history now has the same updates as before. In 19 the same gaps are listed more or less often, or elsewhere, and
the test fails on those. Disks that were never joined may be listed in another order, and are then said to be `unordered`.

To record more, apply `old-snapshots-recorder.patch` to da2b0bd, and run its `replication` tests with `RECORD_TO=FOLDER`. A file for
`DISKS_8` is zlib of the number of recordings, as a varint, and then the recordings.

## What does not carry over

- The deletion of a `fleet/` set of over 20,480 elements left one tombstone for the whole, which has no entry to stand for it.
- A repeat is not matched with its first try if both lie in old branches that their author never joined.
