# logbook-1: a node jumps to a ledger that lacks its own order

**Found by** an independent tester of the record of requests.

**Promise.** `docs/threat-model.md`: a node that finds a certificate which differs from its own ledger stops.

**How it showed.** Four real nodes certified a lockout of A1. While p004 was off, the other three were installed again from their founding folders, and began a second order. Once that was fifty rounds further on, p004 started, and was live with no lockout of A1. In a first run its `/v1/order` still listed A1, and `doctor` found nothing wrong. When the second order was no further on, p004 did not stop either, but was not live in 40 s.

This takes over a third of the weight to sign twice, which is when the alarm is meant to sound.

**Cause.** `Node::jump` in `node/deciding.rs` compares a certificate only if it is at or below the node's head. Nothing checks that a later ledger's order begins with the node's own.

**Open.**

**Test.** `logbook_cases.node_jumps_to_a_ledger_that_lacks_its_own_order`.
