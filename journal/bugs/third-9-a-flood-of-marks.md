# third-9: a flood of marks filled the disk

**How it showed.** A tester of the fix of [check-4](check-4-a-flood-outran-the-measuring.md) marked a hundred values of 4 kB, again and again, on a 16 MB disk. Telemetry ended with `disk_failed`, and not `disk_low` (K3).

**Cause.** A batch was charged the length of its request, and a mark of 35 bytes writes the whole value again.

**Fix.** A mark is charged as the largest value (`api/observed.rs`).

**Test.** The case `a_flood_of_marks_leaves_room_for_lockouts`.

**Cost.** On a disk with under 4 MB free, a node takes about 250 marks a second.
