# outside-17: a removed platform's word stands, and it can't take it back

**How it showed.** `tests/outside --nodes 13 --register`, seed 976819107, saw a retraction answered 409 `not_a_member`. Played apart: a platform says that
a turbine is isolated, and the stewards remove it. Its plant then says NOT isolated, and gets that 409. The fleet goes on calling the turbine safe to board (L6).
With seed 1035519972, a platform that was removed while cut off answered 202 to three retractions, which were then ordered and refused as `not_a_member`.

**Cause.** Only a turbine's own platform may retract, only a member may propose, and a removal leaves the member's words in force.

**Fix.** With a register, a removal or an expulsion voids that member's words of `true`, and counts as a retraction at its own position. So no old word
counts after a readmission either.

The first fix missed a `true` that had yet to be granted. The plant retained it, the later `false` was refused as `not_a_member`, and after a readmission the
`true` was granted. So the leaving counts as a retraction for every live lockout of that platform which needs a word or has had one.

That still left a turbine that needs no word, as its fixer saw by reading: its plant's "not isolated" got the 409, and it stayed safe to board. A member that is out is not heard, so nobody
can know what its plant says. The leaving now counts as a retraction for all its turbines, and a lockout that is granted while it is out needs a word, even in the head that removes it.
So does each later one until the turbine has had a word, as a tester of the core asked (`nor_is_it_after_a_readmission_until_its_platform_has_spoken`).

**Tests.** The case `retraction_of_a_removed_platform`, `the_word_of_a_platform_that_can_no_longer_take_it_back_is_void`,
`a_word_from_before_a_removal_does_not_count_after_a_readmission`, and `a_turbine_that_needs_no_word_is_not_boarded_while_its_platform_is_out`.

**Cost.** Such a turbine is not safe to board until its platform is back and speaks again, or it is released and given another platform.
So before a platform is removed for good, give its turbines another in the register, or none.
