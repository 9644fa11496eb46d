# kept-8: saved just before a removal

**Found by** an independent tester of the commands and observed state.

**How it showed.** A platform saved adds while the stewards removed it. No link or disk failed. The last few that it confirmed as a member never reached the fleet, though it ran on.

**Cause.** It refused writes only once its removal was final. Its neighbours stop taking its updates at that same moment, so what was on its way was shut out.

**Fix.** A node refuses from the moment that it holds a sound proposal to remove it or replace its key, or a proof against itself, and it sends its last updates at once. They travel while the fleet votes. A neighbour also judges mail by the roster that it had when the mail came, though its telemetry thread reads that later.

**Test.** The case `commands_and_drafts.adds_that_were_saved_just_before_a_removal`, and `all_that_a_linked_member_would_confirm_up_to_its_removal_reaches_the_fleet` in the simulator.

**Cost.** No telemetry is taken while that proposal is pending, which in a stall may be long.

**What is left** is a limit. A node that is removed without having heard of the proposal, as in a cut, goes on confirming. What it then offers has the same bytes as what a thief of its key would sign afterwards. It stays on its disk, and comes in if the member is readmitted.

A node that is paused or starved for the whole vote is in the same place: `what_a_member_saved_before_it_was_starved_and_removed_reaches_the_fleet` is expected to fail. Its write there is confirmed before the removal is proposed, so no refusal can help.
A removal can't wait for the member's last word, since it is mostly of one that is dead or captured. A time of grace only moves the edge, and lets a thief write for that long.
