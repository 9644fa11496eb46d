# operator-12: a motion that was too large was drafted and signed

**How it showed.** A tester of the operator's tools drafted a motion with 420 turbines. The stewards could sign it, and only `propose` refused it.

**Cause.** Only a whole request's size was checked, and a motion becomes one when it is proposed.

**Fix.** `draft` checks the request with room for one approval, since it may have no node to ask. `approve` checks it with as many as genesis needs, or as it has if that is more, and writes nothing if it is too large.

**Test.** `a_motion_that_is_too_large_to_propose_is_not_signed`.

**Cost.** If fewer stewards are needed now than at genesis, a motion near the limit must be split though it would fit. If more are, it may be refused only at a later approval.
