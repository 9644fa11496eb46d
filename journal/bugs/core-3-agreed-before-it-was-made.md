# core-3: entries that were agreed before they were made

**How it showed.** A tester of the core found it, on real processes. After about one stall in ten, beside one slow clock, a lockout of a node with a true clock was agreed 9 s before it was made.
And once, with all clocks true, a withdrawn proposal was agreed 44 ms before it was made. No verdict was wrong.

**Cause.** A winner has its parents' time, from before the stall. It left later proposals to the next winner only if its own clock showed that time had passed. And agreed time rose to meet
the dates of what was ordered, but not of what those enclosed.

**Fix.** A proposal that is dated over 5 s past the winner's time sets a deadline just before its date. If the votes were cast after that, it waits for a later winner. One from a fast clock sets a deadline
that is met, and is judged at once as before. Enclosed dates count too.

**Tests.** `a_slow_clock_has_no_other_members_lockout_agreed_before_it_was_made` in the simulator, and `what_is_withdrawn_is_not_agreed_before_it_was_made`.

**Cost.** A change of the rules. A proposal from a clock that is a few seconds fast may wait a round or two more.
