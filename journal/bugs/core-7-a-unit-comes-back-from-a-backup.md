# core-7: a unit or an age limit that had been taken away came back from a backup

**How it showed.** A node took one key's unit away and deleted another. It was put back to a copy from before, and set both keys before it had caught up. Both got their old unit back,
and one its old age limit. A tester of the core found it.

**Cause.** The join gave a reading the lost branch's unit if that had one, and otherwise left what the reading had kept from the old disk.

**Fix.** If the lost branch knew all that this disk began with, a reading keeps only the unit and the age limit that it has been given since, and takes the rest from that branch.

For a `fleet/` key that holds too, unless the reading copied from a write that the lost branch had not replaced. See [the rule](what-a-cell-says-of-a-unit.md).

**Tests.** `a_unit_and_an_age_limit_that_were_taken_away_do_not_come_back_with_a_backup` and `a_backup_keeps_another_members_unit_unless_the_lost_disk_took_that_away`.

**Cost.** A note of 8 bytes for each shared key whose unit the node has copied from another member.

**The rest.** A `fleet/` key could still get a wrong unit on a backup from before a change of key, or on one that was taken before its node had caught up: in about one drawn story of a hundred. There were three causes.

- A reading had copied from a former key's cell that a lost branch then changed. It now follows that cell, if it has been given nothing since and has met no other member's write (`replica/words.rs`).
- A join would put back no word that the cell had seen, lest that undo another member's deletion. The disk now notes where it has met another member's write, and holds back only there.
- A write did not see that a key between had deleted the key or taken its unit away, and ranked two former keys by the clock (`update/context.rs`).

None of 2,400 stories now goes wrong. `a_backup_under_a_new_key_brings_back_no_unit_of_a_shared_key_that_the_old_key_deleted` and `so_are_those_of_a_shared_key_through_backups_too` show it.
It costs 8 more bytes for each shared key in which the node meets another member's write.
