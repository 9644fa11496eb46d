# leads-20

Found by an independent tester of suspected faults.

**How it showed.** History and trends list no gap where the broker dropped a bridge's readings.

**Cause**, from reading the code of 0.2.0. The end of a session is heeded only in reads of present values (`tidewatch/src/api/sources.rs`).

**Fix.** History lists a gap between two updates of a key whose sessions differ, or that a mark of `stale` lies between. The OPC UA bridge writes such a mark where the server's queue overflowed.

**Test.** `suspected_losses.history_has_no_gap_for_readings_that_the_bridge_lost` and `numbered.quick_faults`.

**Cost.** Each restart of a bridge is a gap, though the broker may have kept everything. The gap is listed only once an update has ended it.
