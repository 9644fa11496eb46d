# leads-1. A bridge that never reached its node was not missed

Found by an independent tester of earlier suspicions.

**How it showed.** It had a wrong token, and its plant said NOT isolated. The turbine needed no word, and was safe.

**Cause.** A node knew of a plant only from a bridge's report.

**Fix.** `plants` in `config.toml` declares them, and each is unknown until it has had a word. With no declaration, and a register that asks for no word, the story still ends safe: a bridge with a wrong address sends the node nothing, just as no bridge does. To heed requests with bad tokens would let anyone stop work. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_declared_plant_is_missed_though_no_bridge_has_told_of_it`, and the case `bridge_that_never_reached_its_node`, which now declares its plant.
