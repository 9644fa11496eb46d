# operator-10: deletions on a dark node's new disk were lost in the upgrade

Found by an independent tester of the operator's tools.

**How it showed.** On the stepping stone a node lost its disk in a cut, and deleted a counter, a register and an alarm. After the upgrade all were back, with no doubt.

**Cause.** 0.1.0 kept such deletions as notes in its log, and nothing read those. The horizon that should have raised a doubt was signed only when the lost branch came, and named that branch as held.

**Fix.** The notes of deletions, removals and adds are read, carried from segment to segment for 30 days, and applied at the join (`format8/notes.rs`). They hold only digests, so they can't be turned into traces at the first start. The horizon leaves out a branch that the disk had not met, so it is in doubt where the notes don't apply: under a wrong clock, or for a mark.

**Test.** The cases `operator_cases.deletions_on_a_dark_nodes_new_disk_outlast_the_upgrade` and `a_dark_nodes_deletions_and_repeats_are_exact_after_the_upgrade`. Both need the earlier programs, so CI plays neither.

**Cost.** That branch's other keys are in doubt until they are written again.
