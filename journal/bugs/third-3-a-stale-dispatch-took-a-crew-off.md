# third-3 and third-5: a stale dispatch took a crew off its turbine

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fix of [second-6](second-1-what-overtook-a-restore.md) found both, on real processes. After a refounding, a survivor that had lagged restored a dispatch that had been cleared.
It took the crew off its true turbine, which was then released (third-3, new with that fix). Or it had a relief by that crew refused (third-5).

**Cause.** A crew could have only one place, so the ledger had to choose. It chose by when each was asked for, which is not the order in which they were granted. For a relief it took whichever came first.

**Fix.** It no longer chooses. A restored dispatch or relief is granted wherever else its crew shows, and changes no other turbine. The crew holds each until it is cleared from that one, and is busy until it is cleared from all.
That also mends the half of [tools-9](tools-9-a-former-lockout-came-back.md) in which the checkpoint has the crew on its former turbine.

A forward could have carried its position in the old order. That was not built: nothing proves a position, so one liar could still empty a turbine, and an entry does not keep its forward, so a replay could not repeat the choice.

**Tests.** `a_crew_that_is_restored_to_two_turbines_holds_each_and_is_busy_until_both_are_cleared` and `a_relief_is_restored_beside_its_crews_former_dispatch_whichever_comes_first`, which both failed before.
The first replaces the part of an older test which required the earlier turbine to be emptied. The cases are `a_dispatch_that_was_cleared_does_not_displace_one_that_was_asked_for_before_it`,
`a_relief_is_not_refused_for_a_former_dispatch_that_a_lagging_survivor_restores` and `a_crew_outlives_a_refounding_that_leaves_out_its_return_from_another_turbine`.

**Cost.** A change of verdicts, and of no encoding. After a refounding, "a crew has one place" gives way: a turbine may show a crew that has left, and can't be released until a person clears it. No alarm says that a crew shows twice.
The command line then asks for the dispatch's id. A liar can restore a signed dispatch that was refused as `crew_busy`.

**Open.** A lockout has room for one crew, so on one turbine the later by date still stands. If that is the stale one, the turbine shows the wrong crew. It can't be released as it is, but it can once someone clears that crew without looking.
To refuse the second to come would bring second-6 back, which needs only a survivor that lagged. A fix needs room for both. `nor_does_that_of_another_crew_on_the_same_turbine` is marked as expected to fail.
