# leads-16

Found by an independent tester of suspected faults.

**How it showed.** A dead bridge's reading shows as good, with no liar.

**Cause**, from reading the code of 0.2.0. (a) `node/src/presence/listing.rs:49` tells each member once, and a reader with no sign believes any list. (b) `observed/src/sessions.rs:49` compares wall clocks.

**Open.** `leads_cases.dead_bridges_reading_is_good_after_its_clock_is_put_right`, `leads_cases.dead_bridges_reading_is_good_after_its_reader_restarts`.
