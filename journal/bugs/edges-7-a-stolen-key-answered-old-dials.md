# edges-7: a stolen key answered old dials

**How it showed.** A thief answered dials that had begun before its key was replaced, stayed a neighbour, and was sent a new lockout.
The review of d77cf73 found it.

**Cause.** Only callers were checked against the roster when their handshake ended.

**Fix.** A dial that completes must also be with the key that the member has now, but for the bootstrap peer, which is trusted for nothing.

**Tests.** `a_stolen_key_gets_no_link_by_answering_a_dial_that_began_before_it_was_replaced`.

**Cost.** None.
