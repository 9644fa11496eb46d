# a36: a rollback that nothing shows (open)

**How it shows.** The review of d77cf73 listed it as known, and it has been played only in the simulator. A machine is put back to a snapshot of itself while the fleet is stalled, and no member in reach holds the events that it has forgotten.
Or it is resumed with its memory, at any time. It may then sign a round twice, and be expelled though nobody lied (C7, M1). The order is unharmed while such members and the liars are together under a third.

**Why no fix is possible.** With its memory, the node is in the very state that it was in before it first signed, so it signs. Without, its disk and all that it hears are those of a node that had only crashed.
That node must vote, or no stall in which a needed member restarts would ever end. See [the safety argument](../../docs/design/safety.md#8-coming-back). Only a counter that the snapshot does not include, as in a TPM, could tell the two apart.

**Tests.** `a_rollback_that_the_disk_does_not_show_is_harmless_while_the_fleet_runs` shows what holds. `a_rollback_that_signs_twice_in_a_stall_harms_no_order_and_convicts_nobody_else` shows the second signature, and [what holds then](../design/a-snapshot-in-a-stall.md).
It comes at each of the eight moments that the test tries, and at none if the disk shows that it is a copy. No test resumes a node with its memory.
