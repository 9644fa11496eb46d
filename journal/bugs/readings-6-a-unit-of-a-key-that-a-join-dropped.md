# readings-6: a backup brought back the unit of a deleted key that a join had dropped

**How it showed.** A key was deleted, and its node was put back twice to a backup from before. The second time it set the key, and every node showed the old unit. A tester of observed state found it.

**Cause.** The fix of [core-7](core-7-a-unit-comes-back-from-a-backup.md) acted only if the lost branch had a cell, and a join drops those that are deleted.

**Fix.** No cell, in a branch that knew all that this disk began with, counts as a deletion (`precedence.rs`).

**Test.** `a_backup_brings_back_no_unit_of_a_deleted_key_that_a_join_has_dropped`.

**Cost.** None.
