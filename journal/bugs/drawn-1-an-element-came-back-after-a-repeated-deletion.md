# drawn-1 and drawn-2: an element came back after a repeated deletion and a restore (open)

**How it showed.** In fresh seeds of the replicas' drawn stories, which are simulated (O6, O7). Both are older than the fixes of [replay-5](replay-5-repeats-from-both-sides-of-a-new-key.md) and [record-4](record-4-a-mark-on-an-empty-disk.md).

1. Only a backup had an insertion and its removal. A new disk repeated that insertion, and then an earlier deletion of the set. Once the backup was put back, the element showed. 2 of 400 stories ended so.
2. A disk repeated a deletion of a set, and later deleted it anew. With a new key and a backup that was put back, an element from between the first deletion and its repeat showed. 1 of 1,500 ended so.

**Cause.** Not confirmed. By reading, taking out a repeated deletion puts back what it took under [new tags](outside-21-a-repeat-replaces-a-later-reading.md), which a backup can't match with the writes that they stand for.

**Tried.** No fix has been.

**Tests.** `so_it_does_though_a_repeated_deletion_follows_its_repeat` and `nor_one_that_was_deleted_after_a_repeated_deletion` are expected to fail.
