# console-control-8: an unacknowledged NOT isolated had no banner once it had ended

**Who found it.** An independent tester of the console.

**How it showed.** The board said "Safe to board". After a reload there was no sound either, only a small count.

**Cause.** The banners were drawn from the alarms that stand.

**Fix.** An alarm that has ended and needs an acknowledgement has a red banner with its turbine and its people.

**Tests.** `not_isolated_that_has_ended_keeps_a_banner_until_someone_acknowledges_it`.

**Cost.** None. A browser still plays no sound until someone has touched the page.
