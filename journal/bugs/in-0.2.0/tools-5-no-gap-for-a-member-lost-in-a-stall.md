# tools-5: after a refounding, history has no gap for a member that wrote during the stall

Found by an independent tester of the operator's tools.

**How it showed.** In a stall p5 writes 1, is cut off, writes 90, and is lost. In the new fleet its history is `[1]`, with no gap and no `absent`. Every clock
is right.

**Cause.** `Archive::departures` dates a lost member's leaving by the last agreed time, which stood still in the stall. `replica/absences.rs` drops a gap that
would end before it begins, as in state-8.

**Fix.** As for state-8. A lost member leaves at the new fleet's first decision, and its gap is open until that is held.

**Case.** `tools_cases.history_has_a_gap_for_a_member_that_was_lost_in_the_stall`.

**Cost.** Until then it is `absent`.
