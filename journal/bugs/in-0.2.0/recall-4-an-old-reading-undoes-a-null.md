# recall-4: an old reading makes a failed sensor good again

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/promises.md`: a value is good only by an unbroken, dated chain from its source.

**How it showed.** A sensor said a null with a time. A reading from a minute before that followed, and was good. So was a dead sensor's retained reading with a time, when a second broker's link flapped after its null.

**Cause.** A null becomes `Change::Down`, which has no time, so `Chain::hear` in `bridge/chain.rs` compares only with the last number. A reading with a time is not checked for being a copy.

**Fix.** A null's time counts as a reading's does. A retained copy is stale if what it copies was overtaken, whether or not it has a time.

**Test.** `bridge_history.backlog_behind_a_null_is_good`, `bridge_history.timed_copy_behind_a_null_is_good`.
