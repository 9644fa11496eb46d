# core-11: a request that was too large to withdraw

**How it showed.** A tester of the core found it, on real processes. The withdrawal of the largest change of the register was answered 400, and the change became final.

**Cause.** A withdrawal encloses the whole proposal, and has the same limit of size.

**Fix.** A withdrawal may be 768 bytes larger than any other request, which is room for one with no reason. One that gives a long reason may have to be asked again without it. One that fits no light event, or a forward of it, is carried only by the candidates that may be heavy, and always by a mention.
To let every event carry it was tried, and broke the promised bound on what a liar adds in a round.
At first only a change of the register was made to leave that room, as it still does. An override can't be made in parts.

**Tests.** `the_largest_change_of_the_register_can_be_withdrawn`, `so_can_the_largest_override`, `a_withdrawal_that_fits_no_light_event_is_ordered_and_holds_up_no_other`.

**Cost.** A change takes about 45 turbines, not 84. A node that lacks such a withdrawal when it is carried must ask for that event whole.
