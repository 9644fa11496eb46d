# leads-21

Found by an independent tester of suspected faults.

**How it showed.** A backlog that comes newest first leaves a five-minute-old reading as the good, present one.

**Cause**, from reading the code of 0.2.0. `tidewatch/src/mqtt/mapping.rs:122` passes each on as a new value.

**Fix.** A reading whose time is before an earlier one's is saved as stale. To keep the newer one good would freeze a sensor whose clock was set back, and nothing tells the two apart.

**Test.** `suspected_losses.backlog_that_comes_newest_first_shows_an_old_reading` and `no_reading_from_before_an_earlier_one_is_vouched_for_and_a_wrong_time_bars_only_one`.

**Cost.** The key shows the old reading, stale, until the next new one.
