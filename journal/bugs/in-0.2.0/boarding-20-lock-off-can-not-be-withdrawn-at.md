# boarding-20

Found by an independent tester of isolation and permits.

**How it showed.** A lock-off that is pending in a cut can't be withdrawn at another node.

**Cause**, from reading the code of 0.2.0. api/asked.rs:403-408: a withdrawal must enclose the whole proposal.

The guide and the refusal now say where to withdraw it. A withdrawal by id alone was designed and not built. The ledger keeps no ids, so it would be final even if the lock were off already, and people go back up on that.
It would have to void all that its signer has pending, and fail if any signature of theirs had been ordered since the node looked.

**Fix.** The owner names the grant, and not the request: `withdraw --lock-off T042`, `--clear` or `--release`. The node encloses a blank request to end that grant, and rules 7 take its owner's signature for withdrawing it.
Any withdrawal already voids its signer's other tries, so the one in the cut is refused as `taken_back`. If the grant has ended, the withdrawal is `too_late`. The signed words must name the turbine.

**Tests.** `withdrawals::an_owner_withdraws_the_end_of_a_grant_at_a_node_that_has_never_seen_it`, and `boarding_cases.lock_off_can_not_be_withdrawn_at_another_node`, which now names the turbine at the other node.

**What is left.** An id that a node has never seen means nothing there, and is refused with that advice. Other kinds of request, and a token's, are withdrawn where they are pending.
