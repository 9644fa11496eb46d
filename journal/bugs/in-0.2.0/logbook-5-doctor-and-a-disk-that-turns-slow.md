# logbook-5: doctor passes a disk that has turned slow

**Found by** an independent tester of the record of requests.

**Promise.** `docs/promises.md`: `doctor` names what is wrong.

**How it showed.** After 500 decisions, each flush of a real node was held for a second. 75 s later `doctor` still said `ok flushes 230.2 ms on average`. With no decisions before, it said at once that the disk is slow.

**Cause.** `flushes` in `cli/doctor.rs` takes the mean since the node started. The longer it has run, the longer a slow disk passes.

**Fix.** The node keeps a moving average of about its last eight flushes, as `tidewatch_recent_flush_seconds`, and `doctor` goes by that.

**Test.** `history_gaps.doctor_passes_a_disk_that_has_turned_slow`.
