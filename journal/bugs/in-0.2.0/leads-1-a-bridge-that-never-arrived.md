# leads-1. A bridge that never reached its node was not missed

Found by an independent tester of earlier suspicions.

**How it showed.** It had a wrong token, and its plant said NOT isolated. The turbine needed no word, and was safe.

**Cause.** A node knew of a plant only from a bridge's report.

**Fix.** `plants` in `config.toml` declares them, and each is unknown until it has had a word. With no declaration, and a register that asks for no word, the story still ends safe: a bridge with a wrong address sends the node nothing, just as no bridge does. To heed requests with bad tokens would let anyone stop work. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_declared_plant_is_missed_though_no_bridge_has_told_of_it`, and the case `bridge_that_never_reached_its_node`, which now declares its plant.

**The argument, read afresh.** Take a platform with no plant, and one whose plant's bridge has a wrong address. Every node gets the same bytes in both, so both get the same answer, and the register has asked for "safe" in the first.
To turn the default round, so that a platform's turbines are unknown until someone says that they have no plant, only moves that statement: a bridge that is added later and never arrives is missed in the same way.
The register's `needs_isolation` is already that statement, and is true unless someone writes `false`. So it stays open, with `plant_that_is_not_declared_and_whose_bridge_never_came`.
