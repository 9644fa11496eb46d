# outside-17: a removed platform's word stands, and it can't take it back (open)

**How it showed.** `tests/outside --nodes 13 --register`, seed 976819107, saw a retraction answered 409 `not_a_member`. Played apart: a platform says that
a turbine is isolated, and the stewards remove it. Its plant then says NOT isolated, and gets that 409. The fleet goes on calling the turbine safe to board (L6).
With seed 1035519972, a platform that was removed while cut off answered 202 to three retractions, which were then ordered and refused as `not_a_member`.

**Cause.** Inferred from outside. Only a turbine's own platform may retract, only a member may propose, and a removal leaves the member's words in force.

**Fix.** None yet. A removal or an expulsion could void that member's words, as a refounding does. A node that is out could also keep a retraction, and sign it once it is readmitted.

**Test.** `python3 tests/cases retraction_of_a_removed_platform`, which is expected to fail.
