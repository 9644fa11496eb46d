# edges-29: a mark brought back a deleted key

**How it showed.** A key was deleted, on a disk that was then lost or across a cut. A node that had not heard of that marked it, and the whole fleet had the old value again. A tester of the bridges found it, on real processes.

**Cause.** A [mark](plant-9-a-mark-hid-a-lost-reading.md) is the value written again, and gave way only to a later value. A bridge whose node had not caught up also wrote its own last values back.

**Fix.** A mark falls with the write that it copies: in a join of two branches, and for readers of a shared key. So that they can tell, a mark buries no other member's value, and a tombstone stays while a mark of its write does.
A bridge sends only marks, and keeps no values.

**Tests.** The cases `mark_brings_back_a_key_that_a_lost_disk_deleted`, `mark_brings_back_a_key_that_was_deleted_across_a_cut` and `death_writes_back_a_deleted_key`, and those of `replication/marks.rs` that undo no deletion.

**Cost.** A marked value of another member's keeps its room until the next write. To replace a mark takes one more tombstone.
