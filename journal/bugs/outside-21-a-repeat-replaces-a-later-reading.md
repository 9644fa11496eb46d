# outside-21: a repeat that a new disk takes early can replace a later reading (in part)

**How it showed.** A node saves a register as 1 and then as 2, and loses its disk. Before it has caught up, the first batch is repeated with its key. The register ends as 1, as if that batch had only arrived then.
Likewise for an insertion, a removal or a deletion, and for an add whose counter had been deleted. The fixer of [outside-13](outside-13-a-repeat-across-a-lost-disk.md) found it, by reading.

**Cause.** A node takes writes before it can know its lost ones, and what it writes on its present disk counts as the later.

**Fix.** When a lost branch comes back, the node looks for its fingerprints in what this disk has written since the two parted, in its own log and history. It folds the cells that those batches touched again
without them, and joins that, less the repeats' removals and deletions (`replica/refold.rs`). So a real write before or after the repeat stands. The second fold is used only if the first comes to the cell
as it now is, so nothing is taken out twice. That holds whichever keys signed the two, since [a new key signs for the old](a-new-key-signs-for-the-old.md).

At first the node kept each such cell's ops in memory, and logged them until it had caught up. That reached only a start's first 30,000 keyed readings, and is gone.

Drawn stories of repeats, restarts, new keys and backups then went wrong 28 times in 1,500, as the old design had them. A tombstone of the node's own later key was taken for another member's, a repeat's tombstones
outlived it, and two corrections of one total could cancel each other. Two of 6,000 are now wrong.

**Tests.** `drawn_batches_apply_once_whatever_repeats_a_new_disk_takes_among_them`, `a_repeat_replaces_no_later_reading_after_any_number_of_other_keyed_readings_in_the_same_cut`,
`a_repeat_is_taken_out_of_thinned_history_after_a_join_and_a_restart`, the rest of `replication/repeats.rs`, and the case `repeat_among_a_million_keyed_readings`.

**Cost.** The search runs on the thread of observed state, so writes wait for it, once for each lost branch. It reads every segment since the disks parted, which for a branch that was dark for days can be all
of the node's history. A node whose clients use keys logs 8 bytes for each removal, deletion, unit and age limit, in a new record. It keeps 8 MB less in memory.

**What is left.** A repeat stays in a cell that another member has deleted since, and wherever [the history is gone](readings-4-a-keyed-add-counted-twice.md).
A thinned segment does not show a repeated deletion that found nothing.
In the first case the deletion also takes the lost disk's later reading, as it would have with no fault at all: `a_deletion_of_a_repeat_takes_no_later_reading_of_the_lost_disks` is expected to fail.
To take the repeat out there would bring back the very value that was deleted wherever no later one follows it, so that was not built.

**An element that came back.** An insertion that a repeat had replaced was put back under a new tag. A backup from before that, restored under a new key, did so again, and a removal of the first did not take the second.
Where the repeat inserted the element again, its own tag now stands for the one that it replaced, so every disk comes to the same. Where it removed the element, its emptied register names the step that put that back.
A join drops what that step put back if the other branch has taken out the same repeats (`put_back_by_both`). `a_backup_that_takes_a_repeat_out_again_under_a_new_key_brings_back_no_element` passes, and none of 6,000 drawn stories is wrong.
