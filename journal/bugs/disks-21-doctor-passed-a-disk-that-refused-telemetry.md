# disks-21: `doctor` passed a disk that refused telemetry

**How it showed.** A tester saw `doctor` exit 0 while writes got `disk_low` (T7).

**Cause.** It fails under 1 GiB free, and a node may refuse telemetry under 2 GiB.

**Fix.** It also applies the node's own test.

**Test.** The case `doctor_fails_while_telemetry_is_refused_for_want_of_room`, in which the disk's size is faked.

**Cost.** None.
