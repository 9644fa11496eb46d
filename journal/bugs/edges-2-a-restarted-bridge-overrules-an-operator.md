# edges-2: a restarted bridge overrules an operator

**How it showed.** An operator said NOT isolated. The bridge restarted, proposed the plant's old `true` again, and the turbine was
safe to board. The review of d77cf73 found it.

**Cause.** That it had been said already was known only to the bridge's memory.

**Fix.** Over MQTT, [the design](locks-1-a-retraction-lost-to-a-clock.md). An OPC UA boolean can name nothing, so it answers a
retraction only if the bridge read it to be false, with good quality, after every retraction that is not its own, and it has
turned true since.

**Tests.** The cases `bridge_restart`, `bridge_restarted_earlier` and `opcua_bridge_restart`, and
`a_turbine_answers_its_operators_retraction_only_by_turning_false_and_true_again`.

**Cost.** After a spell of bad quality, or a restart between a turbine's `false` and its `true`, an operator must give the word,
or the turbine turn false and true again.
