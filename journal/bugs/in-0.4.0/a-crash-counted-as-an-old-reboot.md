# Long after a reboot, a crash of the processes still counted as a reboot

**Found by** an independent tester of the core, on real processes (core-4).

**How it showed.** A fleet rebooted and was live for minutes. Most of its processes then crashed, and a pending release was refused as `time_was_set`.

**Cause.** A node flushed its saved times only while it was not current. So the mark of a reboot reached the disk, and its clearing did not.

**Fix.** The node saves and flushes its times as soon as the mark is cleared.

**Tests.** `a_crash_of_most_processes_soon_after_a_reboot_voids_no_release`, and on real processes `clocks.pending_release_outlasts_a_crash_of_most_processes_after_an_earlier_reboot`.

**Cost.** One flush after each reboot.
