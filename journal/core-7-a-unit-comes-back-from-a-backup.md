# core-7: a unit or an age limit that had been taken away came back from a backup (in part)

**How it showed.** A node took one key's unit away and deleted another. It was put back to a copy from before, and set both keys before it had caught up. Both got their old unit back,
and one its old age limit. A tester of the core found it.

**Cause.** The join gave a reading the lost branch's unit if that had one, and otherwise left what the reading had kept from the old disk.

**Fix.** If the lost branch knew all that this disk began with, a reading keeps only the unit and the age limit that it has been given since, and takes the rest from that branch.

For a `fleet/` key that holds too, unless the reading copied from a write that the lost branch had not replaced. See [the rule](what-a-cell-says-of-a-unit.md).

**Tests.** `a_unit_and_an_age_limit_that_were_taken_away_do_not_come_back_with_a_backup` and `a_backup_keeps_another_members_unit_unless_the_lost_disk_took_that_away`.

**Cost.** A note of 8 bytes for each shared key whose unit the node has copied from another member.

**What is left.** A `fleet/` key that is written with no unit on a backup, before the node has caught up, can still get a wrong one: if the backup is from before a change of key, or was itself taken before
the node had caught up. Its cell must bury a former key's value, or a member that deleted only the later one would bring that back, and so it must copy what the backup knew. Masking the copy by
what later keys were given took the drawn stories that go wrong from one in fifteen to under one in a hundred. To let a join put back a word that the cell has already seen would undo another member's deletion.
`a_backup_under_a_new_key_brings_back_no_unit_of_a_shared_key_that_the_old_key_deleted` and `so_are_those_of_a_shared_key_through_backups_too` are expected to fail.
