# console-7: `overdue` fell silent in a cut

**How it showed.** A node whose clock was an hour slow raised the alarm while it was live, and dropped it once it was cut off. The review of d77cf73 found it.

**Cause.** As [locks-4](locks-4-a-fast-clock-and-a-late-grant.md): it went back to its wall clock.

**Fix.** Alarms go by the later of the wall clock and the time that the fleet has surely reached.

**Tests.** `a_slow_clock_does_not_put_the_time_of_alarms_back_in_a_cut`, and the case `overdue_in_a_cut`.

**Cost.** None. A node with a slow clock that is also restarted in the cut counts on from the last agreed time on its disk, and so raises later alarms late.
