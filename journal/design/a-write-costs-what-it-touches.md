# A write costs what it touches

The problem is [flood-1](../bugs/in-0.2.0/flood-1-shared-alarms-slow-every-write.md): each write to a shared set unpacked every member's tombstones, and writes queued behind that without end.
How a batch applies could not change, since a node of 0.2.0 must reach the same digest.

Processor time of one write, before and after a minute in which 40 real processes change one set. These are dev builds on a crowded machine, one run each. The case allows five times.

| Each with those above it | Before | After |
|---|---|---|
| 0.2.0, as its tester measured | about 1 ms | 76 to 86 |
| Others' cells stay unpacked, with a counted index of their tombstones | 1.08 | 4.94, and 7.09 under a profiler |
| Fewer passes over the writer's own cell | 1.23 | 4.94 |
| Its own tombstones are read twice a second, and a fold streams them | 0.90 | 3.63 |

**A wrong guess.** We took the passes for the rest of the cost. But over a third of the thread's time was the kernel's, largely in page faults: the allocator gives large blocks back at once,
so every large list costs fresh pages.

**What is left.** A fold still rewrites the writer's own cell, on every node. Each entry's time is packed as its distance from the cell's last write, so no byte can stay. That takes a new format.
A read of the set still unpacks every cell.

**Not taken.** A search of each member's sorted tombstones needs no index, but a removal then costs the square of the members.

## Refusing

A write is refused at once while the first in line has waited through 3 s of the thread's processor time, or for 20 s. One that has itself waited twice that is refused too.
A short limit by the clock alone was not taken: the thread runs at a low priority, and a machine that stalls for a moment would refuse writes that it can well take.
