# week-3: an alert resolves in a stall

**Found by** an independent tester of a first week's use.

**How it showed.** The alert for people on a turbine that was NOT isolated resolved when the fleet stalled.

**Cause.** It counted only live nodes.

**Fix.** A node with the longest order counts too, for all but silence. An alert that fires stays until some node is live.

**Test.** `first_week.the_page_for_a_crew_stands_through_a_stall`, `the_alerts_fire_when_they_should_and_only_then`.

**Cost.** None.
