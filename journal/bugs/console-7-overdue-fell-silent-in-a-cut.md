# console-7: `overdue` fell silent in a cut

**How it showed.** A node whose clock was an hour slow raised the alarm while it was live, and dropped it once it was cut off. The review of d77cf73 found it.

**Cause.** As [locks-4](locks-4-a-fast-clock-and-a-late-grant.md): it went back to its wall clock.

**Fix.** Alarms go by the later of the wall clock and the time that the fleet has surely reached.

**Tests.** `a_slow_clock_does_not_put_the_time_of_alarms_back_in_a_cut`, and the case `overdue_in_a_cut`.

**A second fix.** A node with a slow clock that was also restarted in the cut counted on from the last agreed time on its disk, and so raised alarms late. Every 10 s it now keeps the time that it has reached, beside what its wall clock said.
A start adds what that clock has run since. Only alarms go by this. The store was never flushed in a cut, and now is. The test is `nor_does_a_restart_in_that_cut`.

**Cost.** A new key in the store, and a flush every 10 s while the node is not current. A slow clock that is put right while the node is down makes alarms early until it sees the fleet go on. One that goes back while the node is down hides how long that was, and nothing on the machine can tell.
`nor_does_a_clock_that_goes_back_while_the_node_is_down` shows that, and is expected to fail.

**Since 0.4.0** what was left is mended: see [the time after a reboot](../design/time-after-a-reboot.md).
