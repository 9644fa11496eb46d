# window-3, -4 and -6: three regressions of the bridges, and a unit that could not be decoded

A tester found them while trying to break the fixes of bridges-1, -2 and -3. Each case below failed before its fix.

**window-3.** The broker kept one Sparkplug device from the bridge, and no other device of that edge node was ever saved. Each rebirth had a gap in `seq`, which threw away the births that followed.
A gap still ends every life before it, but a device's birth after it is now taken. The case is `sparkplug_device_that_the_bridge_may_not_read`.
Cost: what was born before a gap is stale until the next rebirth, since no host can tell that the missed message was not its birth. With a gap in every life, it is saved only at each rebirth.

**window-4.** While one retraction was overdue, the MQTT bridge acknowledged another turbine's `false` though its node was down, and lost it in a restart. It asked only whether the node had answered once since the first was overdue.
Now the node must also have answered since the last message came, and it is asked at once, so that a small window is not slowed. The case is `false_is_acknowledged_while_the_node_is_away`.
Cost: while a retraction is overdue, one more request to the node for each round of messages.

**window-6a.** An OPC UA text grew too long and then failed, and its old value stayed good. The long text was kept as the last value, so the bad reading was dropped with it.
Now it is dropped before it is kept, and a bad status counts whatever value comes with it. The case is `opcua_bad_after_a_long_text`.

**window-6b.** One unit in Latin-1 ended every session of its source, since only values were searched for what can't be decoded. Now units are too, and the variable is saved with no unit. The case is `opcua_unit_in_latin_1`.
Cost: one session for each such unit, at each start of the bridge.
