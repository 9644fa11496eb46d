# votes-9: a fork in padded sums had no proof

**How it showed.** Found by the review of d77cf73. Each branch of a fork came only in a sum that 36 liars had padded. Every node held both, and nobody was accused.
Its fixer found a relative by reading: of two forkers in one round whose sums could not share one proof, only the first was ever accused. That takes three liars.

**Cause.** A sum can't be split, and two of the largest that a node took were too long for evidence. And evidence was made once for each round, against as many as fitted.

**Fix.** No sum holds that is over half as long as evidence may be, so any two make a proof. Honest nodes stay within that: a relay adds only its line's single signatures, a total that fails is
checked again in halves, and the roughest round of 1,000 still fits one sum. Evidence is made again for whoever is left, until nobody is.

**Tests.** `any_two_sums_that_hold_and_show_a_fork_make_evidence`, `a_fork_is_proven_though_its_branches_come_in_the_largest_sums_that_a_node_takes`,
`a_fork_is_proven_in_sums_that_are_just_short_enough_to_be_taken`, `one_fork_in_padded_sums_does_not_shield_another`, `the_roughest_round_of_a_thousand_is_one_sum_and_two_of_them_are_evidence`
and `evidence_adds_up_no_total_that_is_too_long_to_be_checked`.

**Cost.** A rule: evidence with a sum of over 39,928 bytes is refused. A round with more than about 1,080 different bodies takes two checks.
