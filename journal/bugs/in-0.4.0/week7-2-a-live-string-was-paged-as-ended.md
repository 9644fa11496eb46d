# week7-2: a live string was paged as ended, and no page named the live turbine

**Who found it.** An independent tester who worked a week from the manual.

**How it showed.** B08 went live under a crew on B04. The pager's last word was that the alarm "has since ended".

**Cause.** The alarm's id said whether the crew's own part was barred, and that part's plant answers within seconds.

**Fix.** An incident stands while any part is barred, and its page names the parts that were reported.

**Tests.** `live_string_pages_once_names_the_live_turbine_and_outlasts_the_answer_for_the_crews_own`.

**Cost.** None.
