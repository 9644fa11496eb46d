# state-9

Found by an independent tester of observed state and history.

**How it showed.** A reading stays fresh for as long as its node's clock was ahead.

**Cause**, from reading the code of 0.2.0. observed/view/reading.rs:65 guards against a source's clock that is ahead, and not against the node's.

**Open.** `state_cases.a_reading_turns_stale_though_its_nodes_clock_was_ahead`.
