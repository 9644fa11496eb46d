# record-8

Found by an independent tester of loaded fleets under faults.

**How it showed.** A live node that does not vote counts itself in the margin.

**Cause**, from reading the code of 0.2.0. `in_reach` (`crates/node/src/node/status.rs:128`) always counts the node itself.

**Fix.** `Node::counted_on` leaves the node itself out if its disk has failed, or if it is live and does not vote. The margin and `what-if` go by that.

**Test.** `loaded_fleets.the_margin_at_a_node_whose_disk_has_failed`.
