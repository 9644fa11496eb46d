# readings-3: after a second new key, a retired key's unit still came back

**How it showed.** A key was given in kW. After a new signing key its unit was taken away, or it was deleted, and after a second one a bare 6 was read as 6 kW on every node. That needed no fault.
And with two former keys, MW that was given on a disk that was then lost became kW again at the next start but one. A tester of observed state's fixes found both.

**Cause.** A writer ignored a former key's tombstones for all its member's other keys, earlier ones too, and so inherited from a buried value. And [core-2](core-2-a-former-keys-unit-came-back.md)'s
fix trusted a private key's unit only if its cell had no tombstone at all, though one for the first key's write says nothing of the second's.

The first fix left a new disk that took a key's unit away before it had caught up. To do that it buried the former key's value and copied its age limit, and kept that though the value turned out
to have been deleted. Its fixer found it in 2 of 1,480 keys, in a random run of real processes.

**Fix.** A former key's tombstones count against earlier keys, as they do for readers (`update/index.rs`). A private key's cell [copies nothing from a former key](what-a-cell-says-of-a-unit.md).

**Tests.** `a_unit_that_was_taken_away_stays_away_through_a_second_new_key`, `a_unit_that_was_given_on_a_lost_disk_stands_over_those_of_two_former_keys` and
`a_former_keys_age_limit_stays_away_though_its_deletion_comes_back_late`.

**Cost.** A tombstone for each unit that is taken away after a change of key.
