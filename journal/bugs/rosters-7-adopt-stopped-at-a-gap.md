# rosters-7: after a gap, `adopt` listed nothing and dropped the node's own lockouts

Since [refounding-1](refounding-1-the-order-is-kept.md), only a survivor that was dark leaves final decisions out, and it restores what is live of them.

**How it showed.** With a gap just after the draft's checkpoint, `adopt` listed 0 of 5 later decisions, and two turbines became free.
The review of d77cf73 found it.

**Cause.** It read one page of the archive, which stops at a gap, and took the failure for an empty list.

**Fix.** `Node::left_out` reads past gaps and names them. It also reads past the ledger, since the archive may know more than a damaged log. It lists
each live lockout that is otherwise, or missing, in the new fleet. A lockout of one of the node's tokens whose proposal lies in a gap is made afresh, under a new id.
One that a person signed can't be, and is only listed.

A relative: the node proposed its own later releases again, though whoever had locked the turbine since was left out. Nothing that was granted
and lessens protection is now proposed again, and nor is a dispatch that has ended.

**Tests.** `a_lockout_in_a_gap_is_listed_and_made_again`, `a_release_that_is_left_out_does_not_free_a_turbine_that_was_locked_again`, and the case
`adopt_lists_and_proposes_again_what_follows_a_gap`.

**Cost.** A clear, release or lock-off that is left out must be asked for again.
