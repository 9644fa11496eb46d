# leads-20

Found by an independent tester of suspected faults.

**How it showed.** History and trends list no gap where the broker dropped a bridge's readings.

**Cause**, from reading the code of 0.2.0. The end of a session is heeded only in reads of present values (`tidewatch/src/api/sources.rs`).

**Open.** `leads_cases.history_has_no_gap_for_readings_that_the_bridge_lost`.
