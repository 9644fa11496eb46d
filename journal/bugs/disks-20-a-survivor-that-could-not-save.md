# disks-20: a refounding misses what a survivor with a failed disk had called final

**How it showed.** A tester suspected it, and it shows on real processes. A survivor whose disk had failed called a turbine safe to board. The members that had ordered its crew were then lost.
The refounding was drafted at another survivor and extended at both. The new fleet had no crew there (M13).

**Cause.** Such a node follows the order in memory. `extend` reads a stopped node's disk.

**What was tried.** Nothing can be saved there, and nothing on its disk shows what it had heard. The node could stop following the order, but would then no longer learn what became of its retractions, nor raise alarms. That was not tried.
A draft is taken from a running node, and one from this node keeps the crew: the case `a_refounding_is_drafted_at_a_survivor_with_a_failed_disk`. [The steps](../../docs/how-to/membership.md) now say to draft there.
Nothing makes anyone do so, and it does not help once the node has stopped.

**Test.** The case `a_crew_that_only_a_survivor_with_a_failed_disk_knows_of` is expected to fail.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).
