# verdict-4: a clock that is under a minute fast at a start is not reported

**Found by** an independent tester of the core.

**How it showed.** A node started on a clock 55 s fast. It had no `clock_alarm`, and `doctor` said `ok`. operating.md says that both tell of a clock that is 35 s from the fleet's time.

**Cause.** `SteadyClock::skew` compares the wall clock with the node's own steady clock. That begins at the wall clock wherever the fleet `admits` it, which is up to a minute ahead.

**Fix.** A current node also holds its wall clock against the most that the fleet's time can be: the upper clock of the round that proved it current, plus the age of that proof. No liar can lower that. Only the alarm changes, and not the time that the node signs.

**Test.** `clocks_and_slow_links.a_node_starts_on_a_clock_55_s_fast`, `so_is_one_that_is_under_a_minute_fast_as_its_node_starts`.

**Cost.** The bound is loose by about the time that a proof takes, so such a clock must be that much over 35 s fast.
