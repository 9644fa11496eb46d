# tools-13: `doctor` hangs with the disk, and prints nothing

Found by an independent tester of the operator's tools.

**How it showed.** While `statfs` of `data/` hangs, `doctor` prints no line in a minute.

**Cause.** It looks at the disk with no limit on time, and prints only once every check has ended.

**Open.**

**Case.** `tools_cases.doctor_names_a_disk_that_hangs`.
