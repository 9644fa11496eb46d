# tools-4: setting the time puts off `overdue`

Found by an independent tester of the operator's tools. It has the cause of [verdict-3](verdict-3-setting-the-time-moves-deadlines.md).

**How it showed.** A fleet starts 50 s fast, and C1 is due back in 80 s. The stewards set the time 55 s later. `overdue` comes 50 s late.

**Cause.** `Fall::redate` moves a deadline only if its grant is dated after the new time. So it misses every crew that has been out for longer than the
correction.

**Fix.** See [verdict-3](verdict-3-setting-the-time-moves-deadlines.md).

**Case.** `tools_cases.setting_the_time_does_not_put_off_a_crew_that_has_long_been_out`.
