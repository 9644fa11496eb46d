# record-3: a turbine's record left out a withdrawal that came too late

**How it showed.** A tester withdrew a lock-off, too late. `/v1/order?turbine=` did not list the refused withdrawal (D20).

**Cause.** What cites an ended grant has no turbine, and the search looked one up only for grants.

**Fix.** It looks up the withdrawn decision too.

**Test.** The case `withdrawal_that_came_too_late_is_in_the_record`.
