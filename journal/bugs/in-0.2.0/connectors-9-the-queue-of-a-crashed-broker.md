# connectors-9 and 11: a reading from a broker's queue shows as good

Found by an independent tester of the clients and connectors.

**How it showed.** A crashed broker lost gas 90 and kept the 0 before it, which then showed as good. An undated reading that had waited 40 s was fresh when it was saved.

**Cause.** Queued messages count as said again.

**Fix.** Only what follows the connection's probe has a date. The queue is saved under a session that is never reported. See [the design](../../design/an-unbroken-dated-chain.md). An earlier cure ended the session at the probe, so the queue was good until then. It was taken out again.

**Test.** `connectors_cases.queue_of_a_crashed_broker` and `numbered.quick_faults`. Two cases that wanted a queued reading to be good now want it stale.

**Cost.** After each reconnection, a reading that queued is stale until it is said again.
