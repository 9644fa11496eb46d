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

**What is left.** The first is open: [a fix was tried and undone](upkeep-10-a-new-machines-first-unit.md). `a_restart_on_a_new_disk_brings_back_no_deleted_unit` is expected to fail. Of 1,300 drawn stories that write every pattern, 24 still leave some reading a wrong unit.
So does one of those 4,500, where 16 were wrong: `so_it_has_after_a_restore_and_three_more_keys_in_one_cut` is expected to fail.
