# leads-11. Damaged ties turned `unknown` into safe

Found by an independent tester of earlier suspicions.

**How it showed.** One bit was flipped in both copies of the record that named a dead bridge.

**Cause.** A damaged value read as missing, and missing ties raised no doubt.

**Fix.** Watches are in the decision log. Damage there ends them all. See [watches](../../design/safe-needs-a-watch.md).

**Test.** The case `damaged_ties_make_the_node_forget_its_dead_bridge`.
