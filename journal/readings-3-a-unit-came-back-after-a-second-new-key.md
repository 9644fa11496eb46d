# readings-3: after a second new key, a retired key's unit still came back (in part)

**How it showed.** A key was given in kW. After a new signing key its unit was taken away, or it was deleted, and after a second one a bare 6 was read as 6 kW on every node. That needed no fault.
And with two former keys, MW that was given on a disk that was then lost became kW again at the next start but one. A tester of observed state's fixes found both.

**Cause.** A writer ignored a former key's tombstones for all its member's other keys, earlier ones too, and so inherited from a buried value. And [core-2](core-2-a-former-keys-unit-came-back.md)'s
fix trusted a private key's unit only if its cell had no tombstone at all, though one for the first key's write says nothing of the second's.

**Fix.** A former key's tombstones count against earlier keys, as they do for readers (`update/index.rs`). A private key's unit stands unless its cell has a tombstone for that very key's writes.
The node leaves one only if readers would otherwise show a unit that was taken away, and takes nothing from a value that a later key has buried (`replica/writer.rs`).

**Tests.** `a_unit_that_was_taken_away_stays_away_through_a_second_new_key` and `a_unit_that_was_given_on_a_lost_disk_stands_over_those_of_two_former_keys`.

**Cost.** At a start, a private key whose unit may have been taken away is looked up in each of the node's own branches.

**What is left.** A new disk takes a key's unit away before it has caught up. If a former key's value arrives before the branch that deleted it, the reading inherits that value's age limit, and keeps it.
Its fixer found that in 2 of 1,480 keys, in one of three random runs of real processes. `a_former_keys_age_limit_stays_away_though_its_deletion_comes_back_late` is expected to fail.
The cell would have to say which of its words it only inherited. That was not tried.
