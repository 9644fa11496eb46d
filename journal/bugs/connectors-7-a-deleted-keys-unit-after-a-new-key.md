# connectors-7: a deleted key's unit came back from a backup, at a node that had had a new key

**How it showed.** A key in kW was backed up and deleted. The node was put back and set a bare 6, and every node read 6 kW. A tester of the bridges found it, in a random run.

**Cause.** A join dropped a copied unit only from a cell with no tombstones, and those for a former key stay. And a value that was carried over from a former key took its copied unit along.

**Fix.** A join asks whether the lost branch has those tombstones too. A value that is carried over [says only what it was given](what-a-cell-says-of-a-unit.md).

**Test.** `a_unit_and_an_age_limit_are_as_last_said_through_new_keys_and_lost_disks`.

**Cost.** None.
