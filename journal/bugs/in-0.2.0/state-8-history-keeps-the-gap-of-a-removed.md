# state-8

Found by an independent tester of observed state and history.

**How it showed.** A removed member's gap vanishes if its clock was ahead.

**Cause**, from reading the code of 0.2.0. observed/replica/absences.rs:97-99 ends the gap at an agreed time, begins it by the author's clock, and drops it if those cross.

**Fix.** Coverage never drops a gap. If its ends cross, the label takes in both and as much again. A member that left with a clock known to be fast stays `absent`. Also `a_member_that_has_left_has_a_gap_whatever_its_clock_said`.

**Cases.** `state_cases.history_keeps_the_gap_of_a_removed_member_whose_clock_was_ahead`.

**Cost.** The label may be wider than the gap.
