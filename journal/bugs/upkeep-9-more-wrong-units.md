# upkeep-9: three more ways to a wrong unit (in part)

**How it showed.** A tester found them on real processes, and drawn stories of restores and new keys showed the last two as well (O19).

- **a.** A deleted `fleet/` key's unit came back if a new disk restarted before it had caught up.
- **b.** A backup gave a unit to a key that a later signing key had deleted, and its next bare reading had none.
- **c.** A `fleet/` reading lost its unit, or kept an old one, if a new disk got two more keys before it had caught up.

**Cause.** A reading copied the words of a former key's branch that came back alone (a). Words were given again only over a lost cell that had a value (b). Only the present key's copies were mended when former keys' branches changed (c).

**Fix.** Any lost cell will do (b). Once a node has caught up, it mends former keys' copies too, and countersigns them (c).
At first it did that as each branch came. Ten of 4,500 stories that had been right were then wrong, since the key's own join came after.

**Tests.** `a_unit_that_is_given_on_a_backup_stands_over_a_later_keys_deletion`, `a_unit_outlasts_two_new_keys_on_a_new_disk` and `a_reading_has_the_words_last_given_through_drawn_restores_and_new_keys`.

**Cost.** None.

**The first.** A join trusts a lost branch's words only if all else that it has is this disk's own writes. After a restart, the step that copied the unit was in a stream which no client had written in, and so passed for
a third disk's. Such streams are now noted (`Precedence::note_mending`). The test is `a_restart_on_a_new_disk_brings_back_no_deleted_unit`. Of 1,300 drawn stories that write every pattern, 28 left some reading a wrong unit, and 8 of those still do.

**Tried.** To note countersigned streams too. That mended two more of them, but lost a unit in one that had been right, so it was undone.

**What is left.** Those 8, which have a new key and mostly two restores or lost disks, and one of the 4,500. `so_it_does_after_two_restores` and `so_it_has_after_a_restore_and_three_more_keys_in_one_cut` are expected to fail.

So is `and_after_one_from_three_keys_ago`, from 400 fresh stories of which 4 ended wrongly.
