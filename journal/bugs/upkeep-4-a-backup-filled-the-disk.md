# upkeep-4: a backup filled the node's disk

**How it showed.** A tester took the documented backup to the disk that the node was on, with more history than free space. It failed, left what it had copied, and the node refused every lockout with `disk_failed` (K3, K5).

**Cause.** `backup` did not look at the room, and did not clear up.

**Fix.** On the node's own disk it is refused if it would take the room that is kept for decisions. A backup that fails is removed.

**Test.** The case `a_backup_leaves_room_for_lockouts`.

**Cost.** A node whose history has grown to its limit can be backed up only to another disk.
