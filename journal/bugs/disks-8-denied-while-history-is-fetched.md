# disks-8: final decisions were called unknown or pending while history was fetched

**How it showed.** After a lost or restored disk, a short id got 404, and 482 of a node's own 600 final decisions were
`pending`. The review of d77cf73 found it.

**Cause.** Both reads looked only at the entries that had arrived.

**Fix.** Both go through the same rule as a whole id: an entry that is not found is denied only if the order is all here
and its index is sure. Otherwise the answer is 503 `history_missing`.

**Tests.** The cases `a_final_decision_is_not_denied_by_its_short_id_while_history_is_fetched` and
`a_live_node_does_not_call_its_own_final_decisions_pending_after_a_restore`.

**Cost.** Those reads wait for the entries. A mistyped short id gets 503 and not 404 until then.
