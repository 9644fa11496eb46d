# state-9

Found by an independent tester of observed state and history.

**How it showed.** A reading stays fresh for as long as its node's clock was ahead.

**Cause**, from reading the code of 0.2.0. observed/view/reading.rs:65 guards against a source's clock that is ahead, and not against the node's.

**Fix.** `Standing::of` calls a reading with an age limit stale if it is dated over 30 s ahead. A replica remembers the batches that it saw so dated, and ages them by its uptime, or they would be fresh once their date came round. Also `a_reading_from_a_fast_clock_is_not_fresh_when_its_date_comes_round`.

**Cases.** `state_cases.a_reading_turns_stale_though_its_nodes_clock_was_ahead`.

**Cost.** Such readings are stale while either clock is that wrong. A reader's restart forgets what it remembered.

**A reader that starts at the reading's date** holds the bytes of a reading that a right clock has just written, so one with a new disk can't tell. One that only restarts could, if it saved when it had first seen each fast clock. That was not built. `nor_is_a_reading_from_a_fast_clock_fresh_to_a_reader_that_starts_at_its_date` is expected to fail.
