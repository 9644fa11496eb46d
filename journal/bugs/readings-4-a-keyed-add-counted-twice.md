# readings-4: three ways in which a keyed add still counted twice (in part)

**How it showed.** A tester of observed state's fixes found three wrong totals that [outside-13](outside-13-a-repeat-across-a-lost-disk.md) had left.

1. A repeat was taken off, and the node was then put back to a backup that still had it. It counted again.
2. A new disk took a keyed add before it had caught up, and was lost in turn. The first disk's last batch was then not known as a repeat.
3. A new disk took 150 repeats of 101 adds each in a cut, and a third of them counted twice.

**Cause.**

1. Taking off changed a total and kept its place, and a join took two totals of one place to be equal.
2. Both disks began with the first register for fingerprints, and the join kept one cell of the two.
3. A start noted only its first 256 kB of adds.

**Fix.**

1. A total counts its corrections, and a join takes the one with more. A total that is folded again without a repeat keeps its place (`state/cell.rs`).
2. A join keeps the last fingerprints of both branches, in whichever registers are free or oldest. The clock orders the streams for that (`state/fingerprints.rs`).
3. Until the node has caught up, a start notes 4 MB (`idempotency.rs`).

**Tests.** `a_backup_does_not_bring_back_a_repeat_that_was_taken_off`, `the_last_fingerprints_of_two_disks_outlast_their_join_and_the_next_lost_disk` and
`a_repeat_counts_once_after_megabytes_of_other_adds_in_the_same_cut`.

**Cost.** A corrected counter's cell has a new tag, and two more bytes for each total. Until a node has caught up, each segment of its log may open with 8 MB of notes, and not 1 MB.

Past those notes, a repeat is now found in the node's own history, as in [outside-21](outside-21-a-repeat-replaces-a-later-reading.md): `a_repeat_counts_once_after_any_number_of_other_adds_in_the_same_cut`.
The notes are no longer used for a branch of another key. A backup could take a repeat off by them a second time, which lost a saved add.

Where that history is gone, a repeat is [taken out by its place](third-7-a-backup-alone-had-the-first.md), with [the adds beside its fingerprint](outside-13-a-repeat-across-a-lost-disk.md): `so_it_does_though_the_history_that_has_it_is_gone`.

**What is left.** A repeat counts twice if it has no note, 256 later batches have replaced its fingerprint, and the history from it on is damaged or has been let go. A node lets its own go only once others have it, so never in the cut that took the repeat.
It has no note after 4 MB of keyed adds in one start, after 256 kB once the node has caught up without the lost branch, or across a new key. The first may come back after any time, so with a disk of any size
some repeat must be forgotten. `and_though_its_fingerprint_is_gone_too` is expected to fail. By reading, a repeat also comes back with a later part of its own stream, if a restored disk took it off without that part,
and one with no note stays if another lost branch has already had a repeat taken off the same total.
