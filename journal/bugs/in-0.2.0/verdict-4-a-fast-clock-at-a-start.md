# verdict-4: a clock that is under a minute fast at a start is not reported

**Found by** an independent tester of the core.

**How it showed.** A node started on a clock 55 s fast. It had no `clock_alarm`, and `doctor` said `ok`. operating.md says that both tell of a clock that is 35 s from the fleet's time.

**Cause.** `SteadyClock::skew` compares the wall clock with the node's own steady clock. That begins at the wall clock wherever the fleet `admits` it, which is up to a minute ahead.

**Open.** The case is `verdict_cases.a_node_starts_on_a_clock_55_s_fast`.
