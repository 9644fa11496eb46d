# operator-2: a node that was put back to before its new key deleted what it had saved

**How it showed.** A tester of the operator's tools restored a backup that held both the old key and the next, on real processes. The node answered 200 to some 22 writes
under its retired key, switched, and then deleted them. A snapshot whose `data/` was deleted, as the guide says, did the same.

**Cause.** Each member may [vouch once](../design/one-say-for-a-retired-key.md) for what a retired key signed. This one had done so at the change of key, and so dropped all else, its own writes too.

**Fix.** For its own retired key a member has sixteen says. That gives a liar nothing, since it can write what it likes under its own name. To refuse telemetry until the node
has been live would have broken "writes are taken in every state".

That left a node that was put back more than fifteen times. It also left one branch each time, and a key has eight, so the ninth pushed out saved writes. Now the node joins those branches
[under its present key](a-new-key-signs-for-the-old.md), and if it has no say left it countersigns what it would have dropped.

**Tests.** `a_member_that_is_put_back_to_before_its_new_key_keeps_what_it_saves_meanwhile`, `so_does_one_that_is_put_back_more_often_than_it_has_says`,
`every_add_counts_however_often_a_node_is_put_back_to_one_retired_key`, and the cases `writes_on_a_backup_from_before_a_change_of_key_stay` and `writes_on_a_snapshot_whose_data_is_deleted_stay`.

**Cost.** The ledger counts those says, and a liar can add 4 kB more to it with each new key.
