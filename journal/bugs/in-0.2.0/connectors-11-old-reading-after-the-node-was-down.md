# connectors-11

Found by an independent tester of the bridges.

**How it showed.** An undated reading that has waited for any time is fresh when it is saved.

**Cause**, from reading the code of 0.2.0. `mqtt/mapping.rs:162` gives no time, so its age counts from the write.

**Open.** `connectors_cases.old_reading_after_the_node_was_down`, `connectors_cases.old_reading_from_the_queue`.
