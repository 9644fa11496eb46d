# tools-4: two kinds of restore brought back an old unit

**How it showed.** 6 MW was read as 6 kW on every node, after a backup that had been taken before its node caught up, or one from before a new key that had taken the unit away. A tester of the operator's tools found both, in a random run.

**Cause.** A join can change a reading's unit and keeps its dot, so the next join took that cell for one that it had seen. And a value that was carried over from a former key took its copied unit along.

**Fix.** If the lost branch knew all that this disk began with, its words stand, seen or not. A value that is carried over [says only what it was given](what-a-cell-says-of-a-unit.md).
For a `fleet/` key, see [core-7](core-7-a-unit-comes-back-from-a-backup.md).

**Test.** `a_unit_and_an_age_limit_are_as_last_said_through_new_keys_and_lost_disks`.

**Cost.** None.
