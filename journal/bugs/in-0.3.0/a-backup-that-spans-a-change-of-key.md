# A backup that spans a change of key had no usable key

**How it showed.** `entries.storm_of_lost_disks_and_a_new_key` failed once in a full run. It had backed a node up within about a tenth of a second of that node taking its next key. When that folder was put back, the node refused to start:
"the key in this folder was p004's, and has been replaced since". The backup had reported success.

**Cause, from the log's times and by reading.** The command lists the folder and copies each file in turn. It copied the old `node.key`. The node then renamed `next.key` over that file, and the command passed over the missing `next.key`
as it does over a draft that has taken its final name. 0.3.0 has the same code.

**Fix.** The command reads the key's file before and after the copy, and copies again if the key has changed.

**Test.** `backups.backup_that_spans_a_change_of_key_has_the_new_key` holds the backup up and renames the file itself. It fails without the fix.
