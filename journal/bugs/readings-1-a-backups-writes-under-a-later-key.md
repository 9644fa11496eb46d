# readings-1: what a backup saved under a retired key was hidden by the new key's older writes

**How it showed.** A node was put back to before its change of key, and saved a reading, an alarm and an add before it switched again. Where the new key had ever written, removed or deleted,
every node showed that instead. A tester of observed state found it, after the fix of [operator-2](operator-2-put-back-to-before-a-new-key.md).

**Cause.** A later key hides whatever an earlier one wrote, since that may be a thief's.

**Fix.** The node knows which streams were written on its own disk. Where one under a former key has a cell's last write, and its clock puts that after what the present key wrote or took away on another disk,
the node writes it again under the present key (`replica/carry.rs`). It needs the clock, since a backup also holds writes from before the change.

A removal or deletion leaves no trace where it finds nothing, but the disk notes it. Those of a start that began after a later key's last write to the cell are applied to that key's branch
when it comes back. Adds and insertions are carried over from every such start, and not only the last. See also [connectors-1](connectors-1-a-backup-that-lacks-the-new-key.md).

**Tests.** `what_is_saved_on_a_backup_from_before_a_new_key_stands_over_what_that_key_wrote`, `a_removal_on_a_backup_from_before_a_new_key_takes_what_that_key_inserted`,
`every_start_on_a_backup_from_before_a_new_key_adds_and_takes_away_once` and `a_removal_from_before_a_backup_takes_nothing_that_a_new_key_inserted_since`.

**Cost.** After a join, a node that has had another key looks through that key's cells. Neither write has seen the other, so the later time wins, and a clock that is wrong by more than
the time between them ranks them wrongly.

**What is left.** That wrong clock: `so_does_a_backups_over_a_later_keys` is expected to fail. A disk that knows that it was put back could rank its later starts without the clock. But a carried write's time is also what
keeps it from being carried twice, and from counting an add twice, so that was not built.
