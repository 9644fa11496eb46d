# last-3: one huge batch of marks fills the disk

**How it showed.** A tester of the fix of [third-9](third-9-a-flood-of-marks.md) sent 10,000 marks of 4 kB values in one batch, to a node with a 16 MB disk. It got `disk_failed`, and soon so did lockouts (K3).

**Cause.** A batch of any size was admitted while some of the allowance was left (`api/history.rs`).

**Fix.** A batch that could be larger than a whole allowance, a quarter of the free space, gets `disk_low`.

**Test.** The case `one_huge_batch_of_marks_leaves_room_for_lockouts`.

**Cost.** Each mark counts as 4 kB, so a disk with 160 MB free refuses a batch of 10,000 marks that might have fitted.
