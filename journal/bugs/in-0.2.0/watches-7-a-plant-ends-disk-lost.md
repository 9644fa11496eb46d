# watches-7. With no register, a plant ended `disk_lost`

Found by an independent tester of [the watches](../../design/safe-needs-a-watch.md), before their release.

**How it showed.** An operator's NOT isolated was lost with the disk, and the plant's `true` made the turbine safe.

**Cause.** Only a fleet with a register was taken to have people.

**Fix.** A lockout that outlives a disk takes a word by hand in every fleet.

**Test.** In `tests/cases/isolation_coverage.py`, `plant_answers_for_a_lost_disk_with_no_register`.
