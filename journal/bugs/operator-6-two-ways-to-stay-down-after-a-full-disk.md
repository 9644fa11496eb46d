# operator-6: two things that a full disk stopped for good

**How it showed.** A tester of operations found both.

1. A node that had been stopped cleanly exited when it was started on a full disk, with "disk I/O error", and did not come back with room.
2. A `successions.json` that could not be written was not tried again, so backups went by an old roster.

**Cause.** A node waited for room only once it had started. And the newest roster was handed to the disk once.

**Fix.** A start that fails on a full disk says so, waits for room, and starts afresh. The roster is tried again every five seconds.

**Tests.** The cases `a_node_that_is_started_on_a_full_disk_waits_for_room` and `a_roster_that_could_not_be_saved_is_saved_once_there_is_room`.

**Cost.** While such a node waits, its port is open and does not answer, and only its log says why.

Two more that the tester saw are [operator-14](operator-14-an-empty-key-and-a-silent-doctor.md).
