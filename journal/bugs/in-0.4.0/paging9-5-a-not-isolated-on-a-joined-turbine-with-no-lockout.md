# paging9-5: a NOT isolated on a joined turbine with no lockout paged nobody

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** T044 joined a string that Ada was on, and someone signed for its want of a lockout. It was then reported NOT isolated, and every node stayed quiet.

**Cause.** Only a lockout showed a report to the alarms. The one fact of a part with no lockout was its name.

**Fix.** That fact also says whether a bar stands on the turbine, so the alarm pages again.

**Tests.** `not_isolated_on_a_turbine_that_joined_a_string_pages_though_it_has_no_lockout`.

**Cost.** By itself this is a sampled alarm, which stops paging when it ends, and does not page again for a second report.
