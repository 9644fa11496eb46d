# state-9

Found by an independent tester of observed state and history.

**How it showed.** A reading stays fresh for as long as its node's clock was ahead.

**Cause**, from reading the code of 0.2.0. observed/view/reading.rs:65 guards against a source's clock that is ahead, and not against the node's.

**Fix.** `Standing::of` calls a reading with an age limit stale if it is dated over 30 s ahead. A replica remembers the batches that it saw so dated, and ages them by its uptime, or they would be fresh once their date came round. Also `a_reading_from_a_fast_clock_is_not_fresh_when_its_date_comes_round`.

**Cases.** `state_cases.a_reading_turns_stale_though_its_nodes_clock_was_ahead`.

**Cost.** Such readings are stale while either clock is that wrong. A reader's restart forgets what it remembered.
