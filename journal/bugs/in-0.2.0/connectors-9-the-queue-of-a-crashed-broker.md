# connectors-9: an overtaken reading from a crashed broker's queue was good

Found by an independent tester of the clients and connectors.

**How it showed.** The broker lost gas 90 and kept the 0 before it, which then showed as good.

**Cause.** Queued messages counted as said again.

**Fix.** The queue has a session of its own, which ends at the connection's probe. Its readings are still good while it is being read.

**Test.** `connectors_cases.queue_of_a_crashed_broker`.

**Cost.** What had queued is stale until the plant says it again.
