# tools-14: a dark survivor that missed a fall of the time can't adopt

Found by an independent tester of the operator's tools.

**How it showed.** A fleet is a day fast. p2 goes dark, and saves a lockout. The stewards set the time, and later refound the fleet from a draft with a tail.
p2 is only behind, but `adopt --abandon-later-decisions` says "its order is not the one that is final here". Its lockout never leaves.

**Cause.** `has_another_order` takes an entry of the tail for backdated if it is older than the survivor's agreed time, though that time has been set back since.

**Fix.** An entry is not taken for backdated if a setting of the time that this node missed comes before it.

**Case.** `tools_cases.a_dark_survivor_that_missed_a_fall_of_the_time_adopts`.
