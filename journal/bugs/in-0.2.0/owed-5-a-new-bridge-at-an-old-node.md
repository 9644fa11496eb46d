# owed-5: a new bridge at a node of 0.2.0 retracts again and again

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** One `false` for a turbine with no lockout ordered 25 retractions in 40 s. The guide to upgrades does not say that a bridge on another machine must wait for its node. A bridge of 0.2.0 works with a new node.

**Cause.** An old node's answer has no `for_bridges`. `View::sight` reads that as not retracted, so `Speaker::is_contradicted` owes another after each.

**Fix.** The commit "Let a new bridge speak to a node of 0.2.0" is aimed at this cause. The case has not been played on it.

**Case.** `not_isolated_in_transit.bridge_is_upgraded_before_its_node`.
