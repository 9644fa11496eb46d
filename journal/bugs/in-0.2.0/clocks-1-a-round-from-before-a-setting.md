# clocks-1: just after `set-time`, a node dated a draft by the time that was given up

Found by the case `clocks.the_stewards_set_the_time_after_a_start_a_year_ahead`, once, on a loaded machine.

**How it showed.** Ten seconds after the stewards had set a fleet back by a year, a node still dated a draft a year ahead, and the command would not sign it.

**Cause.** A node takes the median clock of the round that last proved it current, and keeps that until its next proof. The first rounds after a setting are signed by voters
that have yet to see it. That is a fault, found by reading, but it was our wrong guess at this failure, which came again.

The case itself had a race. libfaketime reads its file again only after a second or two, so the stewards could set the time while every clock was still a year ahead.
It failed in 4 runs of 14. It now waits until each node has seen its clock put right, and held in 14 of 14 beside those.

**Fix.** A node ignores a round that bears the time which the last setting gave up, until agreed time nears that again.

**Test.** `a_round_that_was_signed_before_a_setting_dates_nothing_after_it`.
