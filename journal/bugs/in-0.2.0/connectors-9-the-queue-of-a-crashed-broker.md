# connectors-9 and 11: a reading from a broker's queue shows as good

Found by an independent tester of the clients and connectors.

**How it showed.** A crashed broker lost gas 90 and kept the 0 before it, which then showed as good. An undated reading that had waited 40 s was fresh when it was saved.

**Cause.** Queued messages count as said again.

**Open.** One cure was built, in the commit "End a broker's queue with its own session", and taken out again. It ended the session at the connection's probe, and after 30 s of waiting for the node. The three cases below then held. But `bridges.control_a_lap_later_the_same_words_are_news` broke, since it wants a queued reading to be good. That control must change with the cure, and someone else must check the change.

**Cases.** `connectors_cases.queue_of_a_crashed_broker`, `old_reading_from_the_queue` and `old_reading_after_the_node_was_down`.
