# readings-1: what a backup saved under a retired key was hidden by the new key's older writes (in part)

**How it showed.** A node was put back to before its change of key, and saved a reading, an alarm and an add before it switched again. Where the new key had ever written, removed or deleted,
every node showed that instead. A tester of observed state found it, after the fix of [operator-2](operator-2-put-back-to-before-a-new-key.md).

**Cause.** A later key hides whatever an earlier one wrote, since that may be a thief's.

**Fix.** The node knows which streams were written on its own disk. Where one under a former key has a cell's last write, and its clock puts that after what the present key wrote or took away on another disk,
the node writes it again under the present key (`replica/carry.rs`). It needs the clock, since a backup also holds writes from before the change.

**Test.** `what_is_saved_on_a_backup_from_before_a_new_key_stands_over_what_that_key_wrote`.

**Cost.** After a join, a node that has had another key looks through that key's cells.

**What is left.** A removal or deletion under the retired key leaves no trace or time where it finds nothing, so it does not take what the new key wrote.
`a_removal_on_a_backup_from_before_a_new_key_takes_what_that_key_inserted` is expected to fail. Of a counter or a set, only the last start's writes are carried over. A clock that is wrong by more than the time between the two writes ranks them wrongly.
