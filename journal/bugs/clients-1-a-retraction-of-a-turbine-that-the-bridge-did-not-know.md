# clients-1: the MQTT bridge dropped NOT isolated for a turbine that it did not know

**How it showed.** A turbine was added to the register while its platform was off, or after its backup was made. Node and bridge started together. The bridge
acknowledged and dropped the plant's `false`, and the turbine stayed safe to board. A tester of the clients found it.

**Cause.** The bridge read the register once, from a node that had not caught up.

**Fix.** Without `--turbine`, a `false` is proposed for whatever turbine its topic names, and the node judges. The bridge reads the register again every 5 s, and takes
a `true` and publishes a state for each turbine that it comes to give this platform.

**Tests.** The cases `retraction_after_a_restore`, `retraction_after_a_restore_in_a_cut`, `retraction_after_an_empty_disk`, `retraction_after_a_plain_outage`
and `retraction_after_a_plain_outage_and_a_slow_link`.

**Cost.** A read of the register every 5 s. A node that is not current may order, and have refused, a `false` on another platform's turbine.
The OPC UA server still lists only the turbines that it knew at its start. SCADA finds no node for another, and must take that for locked.
