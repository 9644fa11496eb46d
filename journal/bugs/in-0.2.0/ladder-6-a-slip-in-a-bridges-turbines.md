# ladder-6: with a slip in `--turbine`, a bridge acknowledges and drops its plant's `false`

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** No slip in a flag may make a turbine need less. To acknowledge a NOT isolated to a broker is to accept it.

**How it showed.** A bridge ran with `--isolation` and `--turbine T042 --turbine TO44`. T044, which needs no word, is the same platform's. Its plant said `false` every 3 s for over a minute. It stayed safe to board, with a permit and no alarm. With `T044` in the flag it is retracted at once. In one further run, an OPC UA source named `TO44` left it safe in the same way, and only the bridge's log said so.

**Cause.** With `--isolation`, a name that the register lacks does not stop the bridge, since that register may be old. `Isolations::hear` then drops every message for a turbine that was not named, a `false` too. The node is told of `TO44`, and holds only `plants` against its rows.

**Fix.** While the register lacks one of its names, the bridge takes any `false` to the node, as one with no `--turbine` does, and the node judges whose it is. Under a longer topic it does so for each registered name among the levels. A `true` still counts only for a turbine that was named.

**Cost.** Until the name is put right, it also retracts for the platform's other turbines that say `false` under its prefix.

**Test.** `isolation_topics.slip_in_a_bridges_turbines` and `slip_in_a_bridges_turbines_with_longer_topics`.
