# boarding-20

Found by an independent tester of isolation and permits.

**How it showed.** A lock-off that is pending in a cut can't be withdrawn at another node.

**Cause**, from reading the code of 0.2.0. api/asked.rs:403-408: a withdrawal must enclose the whole proposal.

The guide and the refusal now say where to withdraw it. A withdrawal by id alone was designed and not built. The ledger keeps no ids, so it would be final even if the lock were off already, and people go back up on that.
It would have to void all that its signer has pending, and fail if any signature of theirs had been ordered since the node looked.

**Open.** `boarding_cases.lock_off_can_not_be_withdrawn_at_another_node`.
