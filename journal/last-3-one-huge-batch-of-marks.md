# last-3: one huge batch of marks fills the disk (open)

**How it showed.** A tester of the fix of [third-9](third-9-a-flood-of-marks.md) sent 10,000 marks of 4 kB values in one batch, to a node with a 16 MB disk. It got `disk_failed`, and soon so did lockouts (K3).

**Cause.** A batch of any size is admitted while some of the allowance is left (`api/history.rs`).

**Not mended**, and no fix has been tried. A batch that is larger than a whole allowance should get `disk_low`.

**Test.** The case `one_huge_batch_of_marks_leaves_room_for_lockouts` is expected to fail.
