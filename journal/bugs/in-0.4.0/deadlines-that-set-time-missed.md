# Setting the time missed deadlines that were extended or held

**Found by** an independent tester of the operator's tools.

**Seen.** A crew that was extended on a clock a year fast stayed due next year, and raised no alarm. So did a crew's hold.

**Cause.** A deadline moved only if its grant was dated on the wrong time, and holds were not visited.

**Fix.** Rules 9 move every deadline, unless it would then come over 30 days before its grant began. That exception keeps a crew that was sent on the right time from being a year overdue.

**Test.** `a_deadline_that_was_extended_on_the_wrong_time_moves_back_though_its_crew_was_sent_before`, `crew_that_holds_its_turbine_falls_overdue_once_the_time_is_set`.

**Cost.** A hold may be overdue early.
