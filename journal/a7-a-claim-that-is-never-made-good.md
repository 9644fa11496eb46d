# a7: an honest witness's claim is given up after about 15 s (open)

**How it showed.** A node calls itself caught up without something that only one slow neighbour holds.

**Cause.** A claim that is not made good may be a lie.

**Fix.** None is possible for reads as a whole. A liar can send exactly what the slow neighbour sends, with any signature that might be asked for, since it can claim
its own snapshot and withhold the pages. So a node that waits for ever can be kept from all reads by one liar. What is left is narrower than it was:
[enough neighbours](observed-27-three-liars-vouched-for-an-empty-disk.md) that have caught up, and were asked once the node was live, must all lack the update. It is then as if it had not yet arrived.
Where there are too few such, the claim is given up after 45 s in which nothing comes, or [after some minutes in all](observed-23-a-liar-that-came-and-went.md).

The argument holds for `fleet/` keys and for lists, to which any author may have added. For one author's own keys something is left to try: a claim could carry
that author's signature, and hold back reads of its keys alone. A liar could then shut only its own keys, and those of a dead author whose last update it alone has.
That takes signatures in the answers to probes, and a wait for each author in the API. It has not been built.

**Tests.** `a_claim_that_only_one_slow_witness_can_make_good_is_waited_for` is expected to fail. `liars_that_answer_first_hold_back_reads_for_seconds` is the same story with liars.

**Cost.** None.
