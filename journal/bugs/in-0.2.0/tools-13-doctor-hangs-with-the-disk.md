# tools-13: `doctor` hangs with the disk, and prints nothing

Found by an independent tester of the operator's tools.

**How it showed.** While `statfs` of `data/` hangs, `doctor` prints no line in a minute.

**Cause.** It looks at the disk with no limit on time, and prints only once every check has ended.

**Fix.** The checks run side by side, each on a thread, and are printed in turn as they end. One that has not ended in 30 s fails, and blames the disk.

**Test.** `tools_cases.doctor_names_a_disk_that_hangs`.
