# week-2: one alert hides the next

**Found by** an independent tester of a first week's use.

**How it showed.** While a crew was overdue, a NOT isolated raised no new alert.

**Cause.** All alarms were one count with no labels.

**Fix.** `tidewatch_alarm` has a series for each, under an id that is the same at every node. A label for the kind alone would let one NOT isolated hide the next.

**Test.** `first_week.not_isolated_pages_though_another_crew_is_overdue`, `the_alerts_fire_when_they_should_and_only_then`.

**Cost.** A series for each standing alarm at each node.
