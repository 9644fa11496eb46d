# a32: a branch that an island takes late in a cut

**How it showed.** It was among the known issues at d77cf73. A node that is no longer heard, but still hears, takes one branch of a fork, and the fleet the other. When they meet again, nobody is convicted.
With the fork at the very start of the cut that still happened in 2 of 40 simulated seeds, and with it a second later in 6 of 6.

**Cause.** The fleet keeps only the rounds around an absent member's last event, and a node that returns recalls only its last few.

**What was tried.** Both keep eight rounds, where they kept four and three. That mended one of the two seeds, and all six. In the other, the island had been resting for
ten rounds. No fixed window closes this.

**Fix.** What a returning node recalls is also held against [the archive, which has every round](votes-11-forks-that-go-unproven.md). Unless its link is narrow, it now recalls eight rounds above its frontier too, whose signatures it heard and could not read.
Over 40 seeds, each with the fork 0, 1, 4 and 10 s into the cut, the island took a branch in 120 runs and all were proven (simulated). The rounds around an absent member's last event are still kept apart, since a cut may outlast the archive's room.

**Also mended.** A place in the store is reused before the index says so. After a crash between the two, one round's signatures passed for another's, and could have had honest members distrusted.
What is loaded is now held to its height.

**Tests.** `a_fork_is_proven_though_an_island_took_its_branch_a_second_into_the_cut` and `a_place_that_was_reused_just_before_a_crash_does_not_pass_for_its_old_round`.
`a_fork_is_proven_though_an_island_took_its_branch_late_in_the_cut` and `a_fork_across_a_long_cut_is_proven_though_the_archives_have_nothing_to_compare`.

**Cost.** Twice the signatures for each absent member, in memory and on disk.

**An island that goes on hearing.** It offered a branch that nobody cited while nothing that it sent got out, and by its return that round was not among those that it recalls. Now an offer is made again if most
of its links go within 30 s, and a node that jumps recalls up to 64 sums of such *orphans* beside its last rounds. `two_late_branches_meet_though_one_was_shown_to_an_island_that_went_on_hearing` fails without either.
The recall has the same room as before, and a node that returns repeats up to 30 s of offers, as history.

**Limits.** Both are bounded, so liars that sign over 64 newer orphans can crowd one out, and a node on a narrow link recalls none. That is [votes-11](votes-11-forks-that-go-unproven.md) again: neither branch was ever counted.
`so_they_do_though_the_island_is_on_a_narrow_link` shows the narrow link, and is expected to fail. At 400 kbit/s none of its four forks was proven, and at 2 Mbit/s all were (simulated). No test shows the 64.

**Since mended.** A node on a narrow link [now recalls](../design/forks-under-lists.md) up to 24 orphans whose offers are known to have gone unheard, and that test passes.
