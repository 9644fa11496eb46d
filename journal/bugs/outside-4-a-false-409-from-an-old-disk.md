# outside-4: a false 409 from an old disk

**How it showed.** Just after a start, a retraction, a lock and a clear got 409 for grants that were final and live. The review of d77cf73 found it.

**Cause.** Requests were screened against the disk as it stood.

**Fix.** Until a node has been live, what its disk speaks against is 503 `not_current`, unknown names and ids included. Only a
conflict with what this process itself signed is still 409. A retraction is signed unscreened: see [the
design](locks-1-a-retraction-lost-to-a-clock.md).

**Tests.** The case `refusals_before_catching_up`, and
`a_node_on_an_empty_disk_takes_a_retraction_and_refuses_nothing_by_that_disk`.

The command once needed a current node, and any key that it was given to be in that disk's register:
`a_retraction_needs_no_current_node_no_lockout_and_no_key`.

**Cost.** A node that starts in a cut answers a mistaken request with 503 and the reason, until the cut ends.
