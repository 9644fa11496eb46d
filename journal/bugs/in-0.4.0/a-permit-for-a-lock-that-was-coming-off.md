# `board` gave a permit while its node held the crew's lock-offs

**Found by** an independent tester of the ledger's rules.

**Seen.** After a cut, the permit won a race with the lock-offs in 11 of 135 tries. The locks came off a moment later.

**Cause.** A permit heeded pending stops and NOT isolated reports, and no other pending request.

**Fix.** A node gives no permit that names a lock which a signed, pending lock-off, override or relief would end. A client that gave `proof_wait` waits for the verdict.

**Test.** `no_permit_names_a_lock_whose_lock_off_is_pending_at_that_node`.

**Cost.** A permit waits for a colleague's pending lock-off.
