# votes-12: liars' attestations crowded out the true ones

**How it showed.** By reading, and then in tests of the one part: after eight liars' attestations from one relay, the sum of the rest of its line was dropped.
Also, one forged sum that listed everyone was chosen alone, failed, and took the true sums for that checkpoint with it.

**Cause.** A relay passed on a sum for every checkpoint that anyone named, and a subscriber kept the first eight.

**Fix.** A relay passes on the three with most weight. A subscriber whose places for a neighbour are full drops that neighbour's smallest sum for a larger one.
After a false sum, the others are checked.

**Tests.** `what_liars_attest_to_does_not_crowd_out_the_rest_of_their_line`, `a_false_sum_that_lists_everyone_takes_no_true_one_with_it`.

**Cost.** A lone honest attestation may lose to three of liars, until its member attests again, three rounds later.
