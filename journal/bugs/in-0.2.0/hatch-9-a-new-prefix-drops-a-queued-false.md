# hatch-9: a new `--isolation` prefix drops a queued `false`

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** A `false` retracts even from the queue. To acknowledge one is to accept it.

**How it showed.** A turbine was proved dead. Its real bridge was stopped, its plant said `false`, and the bridge was started with another prefix. It logged the message as dropped, and the turbine stayed safe to board with a permit.

**Cause.** The broker keeps the old subscription and its queue. `Isolations::hear` takes a topic outside the prefix for the name "", which is no turbine's.

**Fix.** None yet. It could look for a turbine's name in the whole topic, for a `false`.

**Test.** `isolation_bridge_settings.false_that_is_queued_as_the_prefix_changes`.
