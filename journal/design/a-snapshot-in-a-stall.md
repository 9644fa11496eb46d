# A snapshot in a stall

**The problem.** A machine that is put back to a snapshot while the fleet is stalled can sign a round twice, and is then expelled though nobody lied. [An earlier entry](the-lives-of-a-folder.md#what-stays-a-limit) argued that
this is a limit. This is a second try at a fix, by another author. The options were weighed by argument, and none was built.

## The two histories

There are four members, and p3 is dark when p4 starts.

1. p4 crashed at some moment, and signed nothing more.
2. p4 ran on from that moment, signed one more beat that only p3 heard, and was put back to that moment.

p4's files are the same in both, down to their inodes. So is everything that p1 and p2 can tell it. In the first history p4 must sign the next round, or one crash beside one dark member would stop the fleet until that member returns.
So p4 signs in the second history too.

## What was tried

| Option | Why it is no fix |
|---|---|
| Skip every round that it may have signed | Each round needs p4, so the first history halts. |
| The kernel's boot id and boot clock | A machine whose disk is put back boots afresh, exactly as after a power cut. A snapshot with memory puts the boot id back too. |
| A counter in `/run` | It catches a folder that is put back under a running kernel, which is what the real-process case does. It would have made that case pass, and mended no restored machine. |
| A mark of a clean stop | A snapshot of a running machine looks like a crash, and one of a stopped machine like a clean stop. |
| Sign the same beat again | A beat names what its author had heard, which depends on timing that the snapshot does not hold. |
| Forgive two signatures that bear different start ids | A liar would draw a new start id for each lie, and no fork could be proved. |
| A counter in a TPM, or a hypervisor's generation id | It tells the histories apart, but only on hardware that has one outside the snapshot. A TPM's counter is too slow, and wears out too soon, for a write in every round. |
| Have a quorum store each beat's contents before it is signed | This does remove the second history, since p4 could not have signed unless p1 or p2 knew. But every vote then waits for one more round trip over a satellite, with messages that can't be summed. A liar in the quorum can still deny what it stored, and a snapshot with memory is not covered. |

The last option would slow every decision to spare one member's standing after an act that the manual forbids. So this moved from the known issues to [the limits](../../docs/limits.md).

## What does hold

The order is unharmed, the other members go on deciding, and nobody else is convicted: `a_rollback_that_signs_twice_in_a_stall_harms_no_order_and_convicts_nobody_else`, in eight simulated stories.
`tidewatch status` at the expelled member names a restored snapshot as a cause, and says to have the stewards readmit it: `suspected_losses.snapshot_in_a_stall_harms_no_order_and_its_operator_is_told`, on real processes.
