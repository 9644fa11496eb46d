# votes-16: a newcomer signed events of the epoch before it

**How it showed.** By reading, as a relative of [votes-2](votes-2-a-newcomer-spoilt-a-certificate.md). A node that had seen an epoch end took a newcomer's signature
on an event of that epoch. Those who had yet to see it end could check no sum that had it in it: they took an honest relay for a forger, and an honest answer for a false one.

**Cause.** Sums of a past epoch were checked with the present roster.

**Fix.** A bundle that lists a stranger to its own epoch is dropped as it comes.

**Test.** `a_newcomers_signature_on_the_epoch_before_it_gets_into_no_sum_that_a_node_passes_on`.

**Cost.** None.
