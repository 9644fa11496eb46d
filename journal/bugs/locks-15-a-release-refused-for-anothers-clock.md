# locks-15: a release refused for another's clock

**How it showed.** The first winner after a stall had a slow clock, and a release from a node with a true one was refused as `dated_ahead`.
The review of d77cf73 found it.

**Cause.** Only the winner's own clock could show that its parents' time was from before the stall.

**Fix.** What would be refused as dated ahead has a deadline too: the time at which it would no longer be. If the voters' clocks are past that, a later winner judges it. That asks nothing of the winner, so a liar gains nothing by choosing its clock.

**Tests.** `a_release_from_the_end_of_a_stall_is_granted_though_another_members_clock_is_slow`.

**Cost.** Such a proposal waits for one more winner.
