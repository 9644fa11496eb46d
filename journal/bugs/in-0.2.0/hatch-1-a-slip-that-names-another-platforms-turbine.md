# hatch-1: a slip that names another platform's turbine still drops a plant's `false`

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** No slip in a flag may make a turbine need less. To acknowledge a NOT isolated to a broker is to accept it.

**How it showed.** A real bridge ran with `--turbine T042 --turbine T054`, where T044 was meant and T054 is another platform's. T044 needs no word. Its plant said `false` every 3 s for over a minute, and it stayed safe to board, with a permit and no alarm. So it did beside an OPC UA source that was named `TO44`. In a fleet of 420 turbines, most wrong digits give a name that the register has.

**Cause.** The cure of ladder-6 acts only while the register lacks a name (`Ours::sought`). `bridge::turbines` does not ask whose a named row is. The OPC UA bridge has no such cure, and only logs a warning.

**Fix.** None yet. The node could hold each name that a bridge reports against its own rows, as it does with `plants`. That would cover both bridges.

**Test.** `isolation_bridge_settings.slip_in_a_bridges_turbines_names_another_platforms` and `slip_in_an_opcua_sources_name`.
