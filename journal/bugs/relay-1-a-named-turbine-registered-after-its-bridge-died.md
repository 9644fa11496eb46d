# relay-1: a named turbine was registered after its bridge had died

**How it showed.** A bridge was set up by name for a turbine that the register lacked, and died. The turbine was then registered, and was safe to board for good. A tester of [edges-27](edges-27-safe-to-board-with-a-dead-bridge.md)'s fix found it, on real processes.

**Cause.** The MQTT bridge did not name it to the node, and the node listed only its own turbines.

**Fix.** Both now do, while the set has fewer than 256.

**Tests.** The cases `named_turbine_is_registered_while_the_bridge_is_dead` and `named_turbine_is_registered_while_the_opcua_bridge_is_dead`.

**Cost.** A mistyped name stays in `NODE/bridges` until it is removed.
