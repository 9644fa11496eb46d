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

## A dead bridge

A bridge that was itself dead, hung or without a valid token took nothing back. Only its node can. Each bridge now says every second which turbines it listens for (`POST /v1/listening`), and after ten
missed turns the node retracts once for each that is safe, or could become so with no further word. It keeps the list in `listeners.json`, since a power cut takes both. A backup may be older than the bridge, so
a bridge's `true` also names it in its reason, and a node that starts expects to hear from each bridge whose word stands. If the file is damaged, all the platform's turbines are retracted. [edges-26](edges-26-a-stuck-bridge-said-that-it-listened.md) and [edges-27](edges-27-safe-to-board-with-a-dead-bridge.md) mend what that missed.

**Tests.** The cases `bridge_dies`, `bridge_hangs`, `opcua_bridge_dies`, `bridge_stays_dead_and_the_disk_is_lost`, `bridge_stays_dead_and_the_list_of_bridges_is_damaged`,
`bridge_stays_dead_and_the_backup_is_from_before_it` and `control_node_is_paused_beside_its_bridge`.

**Cost.** A bridge that is away for over 10 s, renamed or retired takes the word with it. A route, a file in the node's folder, and some 30 bytes in each word.

**Its limits.** No word can be taken back through a node that is down or cut off. A controller that dies behind a living broker is noticed only by its will.
