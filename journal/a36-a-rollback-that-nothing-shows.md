# a36: a rollback that nothing shows (open)

**How it shows.** The review of d77cf73 listed it as known, and it has not been played. A machine is put back to a snapshot of itself while the fleet is stalled, and no member in reach holds the events that it has forgotten.
Or it is resumed with its memory, at any time. It may then sign a round twice, and be expelled though nobody lied (C7, M1). The order is unharmed while such members and the liars are together under a third.

**Why no fix is possible.** With its memory, the node is in the very state that it was in before it first signed, so it signs. Without, its disk and all that it hears are those of a node that had only crashed.
That node must vote, or no stall in which a needed member restarts would ever end. See [the safety argument](../docs/safety.md#7-coming-back). Only a counter that the snapshot does not include, as in a TPM, could tell the two apart.

**Tests.** None shows it. `a_rollback_that_the_disk_does_not_show_is_harmless_while_the_fleet_runs` shows what holds.
