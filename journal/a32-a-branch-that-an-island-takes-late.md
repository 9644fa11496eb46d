# a32: a branch that an island takes late in a cut

**Open.** Only the window is wider.

**How it showed.** A node that is no longer heard, but still hears, takes one branch of a fork, and the fleet the other. When they meet again, nobody is convicted.
With the fork at the very start of the cut that still happened in 2 of 40 simulated seeds, and with it a second later in 6 of 6.

**Cause.** The fleet keeps only the rounds around an absent member's last event, and a node that returns recalls only its last few.

**What was done.** Both keep eight rounds, where they kept four and three. That mends one of the two seeds, and all six. In the other, the island had been resting for
ten rounds. No fixed window closes this: nodes must keep every round's signatures on disk, as for the late halves of votes-11.

**Also mended.** A place in the store is reused before the index says so. After a crash between the two, one round's signatures passed for another's, and could have had honest members distrusted.
What is loaded is now held to its height.

**Tests.** `a_fork_is_proven_though_an_island_took_its_branch_a_second_into_the_cut` and `a_place_that_was_reused_just_before_a_crash_does_not_pass_for_its_old_round`.
`a_fork_is_proven_though_an_island_took_its_branch_late_in_the_cut` is expected to fail.

**Cost.** Twice the signatures for each absent member, in memory and on disk.
