# connectors-11

Found by an independent tester of the bridges.

**How it showed.** An undated reading that has waited for any time is fresh when it is saved.

**Cause**, from reading the code of 0.2.0. `mqtt/mapping.rs:162` gives no time, so its age counts from the write.

**Fix.** One from the queue is never vouched for, as in [connectors-9](connectors-9-the-queue-of-a-crashed-broker.md). One that waited for the node keeps the date at which the bridge was last level with its broker, and is marked once it is too old by that.

**Test.** `connectors_cases.old_reading_from_the_queue` and `old_reading_after_the_node_was_down`.

**Cost.** A probe every 28 s beside a plant that is never quiet. Such a reading's `stale_at` is too late until it is marked.
