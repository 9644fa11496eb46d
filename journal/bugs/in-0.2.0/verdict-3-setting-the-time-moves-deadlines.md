# verdict-3: setting the time moves crews' deadlines

**Found by** an independent tester of the core.

**How it showed.** A fleet had started on fast clocks, and the stewards set the time as the guide says.

- A crew that had been out for longer than the error was `overdue`. The motion ended the alarm, and put the deadline off by the whole error.
- If the motion is passed a while after it was drafted, deadlines come early by that while, and `overdue` is raised falsely. Stewards approve offline, which can take days.

**Cause.** `Fall::redate` (`ledger/time.rs`) moves a date only if it is later than the new time, which is not the same as having been given while the time was wrong.
And the fall is measured to the time in the motion, though the next head brings agreed time up to the members' clocks.

**Fix.** Under rules 7 every deadline moves, unless the error is over 30 days and the grant is older than the new time. The node dates the motion by its machine's
clock, and the fall is measured to that. A deadline from before the time went wrong now comes early, since nothing shows when that was.

The cases are `clocks_and_slow_links.setting_the_time_ends_an_overdue_alarm` and `stewards_take_a_while_to_set_the_time`.
