# Two real-time tests failed at a load of 600

Found by a whole run of the tests on 32 cores, with two simulations run by hand beside it.

**How it showed.** `a_generated_typescript_client_runs_a_lockout` got `not_current`, since its node had been starved out of `live`. The rows of
`an_export_has_each_authors_updates_fills_what_it_can_and_lists_the_rest_as_gaps` were not the expected ones, and it did not say how.

**Cause.** The real-time tests ran beside the 96 longest cases. The export's failure is **untraced**. An author has three seconds to answer, and its updates are otherwise
listed as a gap, which would fail the test. But seven runs that shared a few cores with 6 to 120 busy loops all held, so a missing row with no gap is not ruled out.

**What changed.** The export's test prints its count of rows and its gaps.

In the same run an open case held, as another had in the run before: their bugs turn on a race. Both are played on request.

We tried starting the cases after the real-time tests, and giving an open case three tries to show its bug. An independent reviewer found both weaker, and we took them out.
