# connectors-7: a `false` that the OPC UA bridge read while its node was down was lost in a restart

Found by an independent tester of the clients and connectors.

**How it showed.** Node and bridge were both restarted, and the word from before the `false` stood.

**Cause.** What was owed was only in memory.

**Fix.** It is flushed to `pki/owed.json` until the node has saved it. A damaged file retracts every turbine of the bridge.

**Test.** `connectors_cases.opcua_false_is_lost_in_a_restart`, and `a_flushed_note_outlasts_its_bridge_and_a_damaged_file_names_every_turbine`.

**Cost.** A bridge that was stopped while its plant said `false` retracts when it starts, whatever was said meanwhile.
