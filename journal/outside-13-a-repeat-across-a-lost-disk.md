# outside-13: a repeat with its key applies twice after an old or empty disk (open)

**How it showed.** A node came back on an old or empty disk, and caught up. A repeated `add` of 5 then made 10. A repeated dispatch that had been cleared was granted again,
and a repeated lockout got 409 while the client's own was in force.

**Cause.** Idempotency keys are kept on the node's disk alone, so catching up does not bring them back.

**Fix.** None has been tried. A hash of the token and the key must be signed into the proposal or the batch. That is enough once the node has caught up. Before then it takes
writes with no way to know, so the order and the join of branches must also drop a second use of one key.

**Test.** The case `retries_across_lost_disks`, which is expected to fail. `tests/outside` reports it as `once_across_disks`.
