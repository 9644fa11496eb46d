# leads-21

Found by an independent tester of suspected faults.

**How it showed.** A backlog that comes newest first leaves a five-minute-old reading as the good, present one.

**Cause**, from reading the code of 0.2.0. `tidewatch/src/mqtt/mapping.rs:122` passes each on as a new value.

**Open.** `leads_cases.backlog_that_comes_newest_first_shows_an_old_reading`.
