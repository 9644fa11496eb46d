# connectors-11: an undated reading that had waited was fresh when it was saved

Found by an independent tester of the clients and connectors.

**How it showed.** With `--stale-after 20`, a dead sensor's reading was not stale after 48 s, 40 of them in the queue.

**Cause.** Its age counted from the write.

**Fix.** That of [connectors-9](connectors-9-the-queue-of-a-crashed-broker.md). Messages that have waited over 30 s for the node are such a queue too.

**Test.** `connectors_cases.old_reading_from_the_queue` and `old_reading_after_the_node_was_down`.

**Cost.** A shorter wait still makes a reading seem up to 30 s younger.
