# record-7: a disk that failed for three seconds stopped its node for good

**Found by** an independent tester of loaded fleets, by their clients' record.

**How it showed.** Two minutes after its flushes worked again, it did not vote or save.

**Cause.** Only a disk that was full or gone was watched.

**Fix.** Every failure is. Before it starts afresh the node flushes its logs, and has the kernel drop its copy of them, which after a failed flush may show what the disk never got. The wait doubles with each relapse. A start that then fails on the disk goes on without it. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `a_disk_that_fails_for_three_seconds`. The doubling, and the start that fails, have no test.

**Cost.** After many relapses a mended disk waits up to five minutes.

The growing wait at first applied to a full disk too, so a sixth fill kept the node out for minutes. `outside.full_disk_restart` showed that. A disk that is seen to be full now has no such wait.
