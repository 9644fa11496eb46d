# gauge-6: a unit that another member had deleted came back after a lost disk (open)

**How it showed.** A node gave a `fleet/` reading kW and an age limit, and another member deleted the key. On an old or empty disk the node set a bare value before it had caught up, and that read as kW (O7, O19).
A tester found it, on real processes.

**Cause.** The join gives the new reading the words of the lost disk's, without asking whether another member has buried that. On a backup the reading copies them from the node's own cell.

**Why it is open.** To ask at the join is not enough: the deleter's state may come later, and a backup may have nothing to join. Nor is a tombstone enough to go by, since a member that replaced the value leaves the same, and keeps the unit.
A fix would note for each reading which write it had its words from, and judge that once the node has caught up. That has not been built. [Changes to these words have lost units before](upkeep-10-a-new-machines-first-unit.md), and a reading with no age limit never turns stale.

**Test.** `a_reading_on_an_empty_disk_has_no_unit_that_another_member_had_deleted` is expected to fail.
