# edges-23: a mark was never written, and a dead sensor ended as good

**How it showed.** A node was restored while the only holder of a sensor's last reading was away. The sensor then said that it was down. When the holder was back, the fleet showed that reading as `good`. A tester of the bridges' fixes found it, on real processes.

**Cause.** The bridge wrote no mark if the backup's value had that quality already, or if the backup had no value. So there was none to [move](plant-9-a-mark-hid-a-lost-reading.md).

**Fix.** Every null is written, and each run of a bridge marks a stale value once more. A null of a key with no value waits in the notes, and every 15 s a bridge looks for values that have turned up without their mark.

**Tests.** The cases `null_is_skipped_for_a_backups_mark`, `death_is_skipped_for_a_backups_mark`, `null_of_a_key_that_the_backup_lacks` and `death_of_a_key_that_the_backup_lacks`.

**Cost.** A bridge reads its source's keys every 15 s, and marks any that it has not written itself. A value that turns up from a lost disk, where the node had none, shows as it was written until then. Past 1,000 keys with no value, a null is dropped and counted.
