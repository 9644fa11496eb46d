# operator-3: a volume that came back was trusted

Found by an independent tester of the operator's tools.

**How it showed.** `data/` failed to mount once, and the node ran on an empty one. When the first came back it stood by an old word, and in a stall it voted twice.

**Cause.** The decision log went by its own file alone, which had not changed.

**Fix.** [One verdict on the disk](../../design/one-verdict-on-the-disk.md). The folder notes which disk last ran, and which last voted. It costs one small write when either changes.

**Tests.** `operator_cases.an_old_volume_that_comes_back_stands_by_no_word` and `…_never_signs_twice`. `copies.a_volume_that_fails_to_mount_once_does_not_halt_a_fleet_of_three` guards against a false alarm.
