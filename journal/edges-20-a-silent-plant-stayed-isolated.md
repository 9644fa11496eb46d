# edges-20: a silent plant stayed isolated

**How it showed.** A turbine's OPC UA server said `true`, and then hung or died. The turbine stayed safe to board, though its `false` could no longer
be heard. It was a known issue, found by reading. Its fixer found the same of an MQTT bridge that loses its broker, which may also have accepted a `false` and crashed with it.

**Cause.** Only what a plant said was taken for its word. Silence was passed over on purpose, since isolating a turbine may switch its server off.

**Fix.** When a session or a connection ends, or can't be made, the bridge retracts the `true` that it last heard. If it has heard none, as after its own restart, it retracts
if the node shows one, final or pending. It does so once for each silence, so an operator can give the word for a turbine that is switched off.
The old `true` of a plant that comes back does not answer that retraction.

**Tests.** The cases `opcua_source_falls_silent`, `opcua_source_dies`, `opcua_source_dies_while_the_bridge_is_away`, `broker_falls_silent`, `broker_dies`
and `broker_dies_while_the_bridge_is_away`.

**Cost.** Every restart of a broker or of a turbine's server takes back the word, and raises `not_isolated` if people are aboard.

**What is left.** A bridge that is itself dead takes nothing back until it is started again. A controller that dies behind a living broker is noticed only by its will.
