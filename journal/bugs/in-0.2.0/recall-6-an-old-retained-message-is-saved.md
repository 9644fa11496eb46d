# recall-6: an old retained message is saved over later ones

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/mqtt.md`: what was retained before the bridge subscribed is ignored.

**How it showed.** An empty set was retained before the bridge first started, and GAS was raised later, unretained. The link to the broker dropped twice, the second time just after the subscription. The set was then empty, and stale. A restart of a bridge that had reconnected while its node was down did the same.

**Cause.** The broker sends what was not acknowledged again, with the earlier connection's subscription id. `Session::place` in `mqtt/broker.rs` takes a retained message with any other id than its own for one that was newly published.

**Fix.** A flagged message under an earlier connection's subscription id was fetched, and is not saved. A `false` of that kind still retracts.

**Test.** `bridge_history.old_retained_set_clears_an_alarm`.
