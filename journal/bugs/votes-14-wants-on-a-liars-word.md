# votes-14: false hints made a node send wants of any length

**How it showed.** By reading. Every branch that a hint named was asked for, again and again, in the class that is never held back. One neighbour could name
thousands in each round, and a few could make the want longer than a message may be.

**Cause.** Nobody signs a hint, and nothing limited what was asked for on its word.

**Fix.** On one neighbour's word, 128 branches of a round are asked for at a time. A want has 256 at most, and the retries of those no longer named are forgotten.

**Test.** `false_hints_do_not_make_a_node_ask_for_branches_without_limit`.

**Cost.** A body that cites more unknown branches than that takes another try.
