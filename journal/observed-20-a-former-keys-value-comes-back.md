# observed-20: what a former key wrote can come back after it was deleted (open)

**How it showed.** In two of 8,000 drawn stories, each with a new key and a disk that was lost just after a deletion.

**Cause.** A tombstone names one write, and a former key's cell is deleted only by a tombstone for its last. In one story the deleter had never held
that cell, and its disk went before the cell came back. In the other the write that was named went with the disk, and an earlier snapshot stood.

**Fix.** None yet. A later key's deletion could name all that earlier keys wrote there, since it is always the later. Such a mark could never be
dropped, so a node whose keys come and go would need some rule for when to leave it, or would fill.

**Tests.** `a_deletion_on_a_disk_that_is_lost_in_turn_does_not_bring_back_a_former_keys_value` and
`a_deleted_counter_stays_deleted_though_its_last_add_is_lost` are expected to fail.
