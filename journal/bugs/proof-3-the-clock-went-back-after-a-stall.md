# proof-3: after a stall, a live node put its clock back

**How it showed.** A tester gave four real nodes flushes of 7 s, and cut them in two for 130 s. From 23 s after the cut ended, nodes were `current` and raised no `overdue` for a crew that was a minute late (L12).
Releases that they made then were refused as `expired` (D10). It lasted 3 or 4 s at one node before the fix of returns-12, and 7 to 11 s at most nodes after it.

**Cause.** `FleetClock::see` took a reading that was over 25 s ahead of a current node's agreed time for an uptime that had raced. But the first heads after a stall bear times from before it.
`fleet_time` took a true wall clock for a fast one in the same way, at a node that had been restarted in the stall.

**Fix.** Each proof that a node is current comes with a quorum that signed after its evidence was made. Over a third of the weight in it is honest. So the latest time that a third of the weight shows in the last round is under 25 s old,
whatever liars say, and only what is well ahead of that is taken for fast. Alarms also count on from that round's median, where the node's own reading is over 25 s behind it.

**Tests.** `no_live_node_puts_its_clock_back_though_rounds_are_slow_after_a_stall` and `nor_are_its_alarms_late_by_the_stall_if_it_was_restarted_in_it_whatever_its_clock`.
The case `slow_rounds_after_a_stall`, which showed it in about half its runs, is now played with the rest.

**Cost.** If over a third of the weight have fast clocks, those nodes no longer see that theirs are, and raise `overdue` early.

**Limits.** What frees a turbine is still dated only by agreed times, since a round's median is not one. So at a node that was restarted in the stall it can expire at once, until the first head with a later time: some 10 s after that node is live, in such rounds.
`so_is_one_at_a_node_that_was_restarted_in_the_stall` shows that in the simulator, and is expected to fail. With no restart, the same release is granted.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).
