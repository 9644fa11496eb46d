# A case restarted a node that had not yet ended

**How it showed.** `disks.a_fleet_that_loses_power_once_it_votes_again_comes_back_without_one_disk_control` failed once, in a full run on a crowded machine. Three minutes after the last start, one node did not answer at all. Its log was not kept.

**Cause, inferred.** The case kills a node that runs under `strace`, waits only for `strace`, and starts the node again at once. In six runs on real processes the traced node outlived `strace` by over 10 ms 16 times, and by 58 ms at most.
A node that starts meanwhile finds its folder locked, and exits as it should. We did not see the failure itself again.

**Fix.** The rig waits until the node's whole process group has ended. If a node has ended by itself, the case now prints that node's last line. No limit, timing or workload has changed.
