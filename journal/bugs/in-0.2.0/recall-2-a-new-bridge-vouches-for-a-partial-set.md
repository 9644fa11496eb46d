# recall-2: a bridge with no notes vouches for a set that lacks an alarm

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/mqtt.md`: after a lost disk a set is stale until it is said whole. `docs/promises.md`: a set is good only while none of its changes can have been missed.

**How it showed.** A platform lost the disk of its node, bridge and broker, and GAS was raised meanwhile. It started again in a cut, and FIRE was inserted. After the cut another node showed the set without GAS, and not stale. So did a bridge's first start beside a plant that had retained GAS, after one `insert`.

**Cause.** `save_messages` in `mqtt/inbound.rs` takes blank notes and a new session to mean that nothing was missed. `Writer::hear` asks the node for an earlier set even before that has caught up.

**Fix.** A set is whole from the start only if the node has caught up, for which the bridge waits up to 40 s once, and its topic retained no change of it. An alarm that was raised before a bridge's first start, and not retained, still leaves no sign.

**Test.** `bridge_history.set_on_a_new_disk_lacks_an_alarm`, `bridge_history.set_of_a_new_bridge_lacks_an_alarm`.
