# leads7-7, B3: a drill in a cut answered a later emergency

**How it showed.** A dark vessel counted three people in a drill. The shore then began a roll call, and those three were accounted for when the link returned. An independent tester of the weaker promises found it.

**Cause.** Roll calls within 30 minutes of each other were joined.

**Fix.** Each roll call keeps its own count. A supervisor can end one alone. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `drill_in_a_cut_accounts_for_nobody_in_a_later_roll_call_on_shore`.

**Cost.** When both were for one emergency, people must be signed for again after the cut.
