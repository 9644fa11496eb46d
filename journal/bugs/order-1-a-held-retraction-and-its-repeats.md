# order-1 and order-2: two repeats of a retraction that were answered wrongly

**How it showed.** A tester found both, on real processes, and the outside check found the first too (check-2). In a cut, a retraction was answered with one that was held, and had another reason. Each repeat of it then got a new id.
And a repeat by way of a draft named only the first, which was final, while its renewal was pending and the turbine safe to board.

**Cause.** The key was noted with the held one's reason. A draft had no place for a renewal.

**Fix.** A retraction's reason does not tell a repeat from a new request. A draft has `renewal`, and the console follows it.

**Tests.** `so_does_the_repeat_of_one_that_was_answered_with_another_of_another_reason`, and `a_draft_that_repeats_a_retraction_names_its_renewal`.

**Cost.** A new reason under an old key is not recorded. The word is renewed all the same.
