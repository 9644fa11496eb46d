# logbook-1: a node jumps to a ledger that lacks its own order

**Found by** an independent tester of the record of requests.

**Promise.** `docs/threat-model.md`: a node that finds a certificate which differs from its own ledger stops.

**How it showed.** Four real nodes certified a lockout of A1. While p004 was off, the other three were installed again from their founding folders, and began a second order. Once that was fifty rounds further on, p004 started, and was live with no lockout of A1. In a first run its `/v1/order` still listed A1, and `doctor` found nothing wrong. When the second order was no further on, p004 did not stop either, but was not live in 40 s.

This takes over a third of the weight to sign twice, which is when the alarm is meant to sound.

**Cause.** `Node::jump` in `node/deciding.rs` compares a certificate only if it is at or below the node's head. Nothing checks that a later ledger's order begins with the node's own.

**Fix.** A node stops before it jumps if the later order is shorter, or differs in a peak that both have. Otherwise the archive finds out as it closes the gap: after an answer that does not fit, it asks for whole climbs, and one that reaches a certified peak against a hash of its own stops the node. Nothing more is sent in an honest fleet, and a liar can't make such a climb.

**Still open.** In the second way the node is live until that answer has come, since nothing waits for the archive. To wait was not tried, for this reason. A certified ledger has only its order's peaks. One that continues the node's order and one that does not
look alike until someone gives the hashes in between, which only archives have. So a node must either be live without them in both histories, or wait in both. In the first, which is every long return of a sound fleet,
neighbours that lie or have a gap there could then keep it from ever being live. That would break a promise within its bound on liars, to shorten by a moment a fault that is beyond that bound.

**Tests.** `a_jump_from_another_order_is_noticed_and_no_other_is` and `history_gaps.node_that_jumped_from_another_order_stops`. `node_jumps_to_a_ledger_that_lacks_its_own_order` shows what is left.
