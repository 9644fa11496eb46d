# watches-10: a new bridge was deaf at a node of 0.2.0

Found by an independent tester of the fixes. It came with [what a bridge owes](../../design/what-a-bridge-owes.md), and was never released.

**How it showed.** Once any plant said `false`, all of the bridge's turbines were `unknown`, and it ordered a retraction every 1.5 s.

**Cause.** The node refused each report for `not_isolated_s`. It also lists no retracted turbines, which the bridge took for a lifted bar.

**Fix.** The bridge leaves the field out until that node restarts. It goes by the lockouts for the bar, and by a plain read every 30 s for the proof.

**Test.** `new_bridge_at_a_node_of_0_3_0`, since a bridge no longer serves a node of 0.2.0.
