# paging9-6: in a cut, a second NOT isolated on a joined turbine paged nobody

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** A first report on T044, which had joined Ada's string, was signed for and answered. She reported it again at her vessel, which was cut off. Its alarm stayed acknowledged.

**Cause.** A pending report counted only for the lockouts that it would retract, and nobody was on that of T044.

**Fix.** It also counts for each manned lockout of a string that its turbine has joined.

**Tests.** `second_not_isolated_on_a_joined_turbine_pages_in_a_cut`.

**Cost.** One more pass over the manned lockouts at each look, while a report is pending.
