# week7-7: after a restore, history called everything since the backup missing

**How it showed.** The export had every reading, and also a gap that began at the backup. An independent tester of a first week's use found it.

**Cause.** An outage was dated from the last value on the writer's own branch, which was the backup's.

**Fix.** It begins at the key's last value on any branch that goes on from that one.

**Test.** `mqtt_readings.gap_after_a_restore_begins_at_the_lost_disks_last_reading`.

**Cost.** None.
