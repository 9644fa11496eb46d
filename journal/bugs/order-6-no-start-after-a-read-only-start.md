# order-6: a node that had started on a full disk exited when room was made

**How it showed.** A tester of the core started a node on a new, full disk, and then freed the disk. Within five seconds the process ended with "no storage space", and took no lockout until something started it (K2). The fix of [scada-1](scada-1-no-retraction-after-a-start-on-a-full-disk.md) had brought this.

**Cause.** Such a node opens its stores only to read them, and every flush of those fails. So did the last one, at the end of the run, and that error came before the fresh start.

**Fix.** Stores that were opened to be read are not flushed at the end (`Databases::finish`).

**Tests.** The three cases `retraction_at_a_node_*_full*` now go on to make room, and wait for a write to be saved.

**Cost.** None.
