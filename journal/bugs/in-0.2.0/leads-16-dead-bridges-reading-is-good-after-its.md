# leads-16

Found by an independent tester of suspected faults.

**How it showed.** A dead bridge's reading shows as good, with no liar.

**Cause**, from reading the code of 0.2.0. (a) `node/src/presence/listing.rs:49` tells each member once, and a reader with no sign believes any list. (b) `observed/src/sessions.rs:49` compares wall clocks.

**Fix.** (a) A reader believes no list without a sign of its author, and asks its neighbours for the last one. (b) Each list is dated after the one before, whatever the clock says. See [the design](../../design/standing-and-coverage.md). Also `a_reader_that_restarts_believes_a_list_only_with_its_authors_sign` and `each_list_of_sessions_is_dated_after_the_last_whatever_the_clock_did`.

**Cases.** `suspected_losses.dead_bridges_reading_is_good_after_its_clock_is_put_right`, `suspected_losses.dead_bridges_reading_is_good_after_its_reader_restarts`.

**Cost.** A start fetches one sign for each platform with a bridge, 32 a second. Their values are stale until then.
