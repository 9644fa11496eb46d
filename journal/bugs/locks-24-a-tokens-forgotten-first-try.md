# locks-24: a token's forgotten first try

**How it showed.** In a trial fleet, a node saves a release and is put back from a backup, while only a member that is cut off holds that release. The token asks again and withdraws that. If the holder returns within the two minutes, the first release is granted.

**Cause.** A token signs nothing, so its requests name no receipt (locks-21), and its withdrawal is of one proposal. A node refuses a second try only while it knows of the first.

**Found by** the fixer of locks-21, by reading.

**Fix.** A token's withdrawal makes a receipt for its node, kind and grant, and the node puts the last one in each request (`Request::after`). One that names none is refused as `taken_back`.
A withdrawal that is forwarded for a retired key makes no receipt, or a thief could void what the next key has pending.

**Tests.** `a_tokens_first_try_that_its_disk_has_forgotten_goes_with_the_second`, `a_token_may_ask_again_once_its_node_has_seen_the_withdrawal_and_others_need_not`,
`a_forwarded_withdrawal_voids_no_try_of_the_next_key`, and in the simulator `a_token_that_has_withdrawn_a_release_can_ask_for_it_again`.

**Cost.** A byte in every proposal, and a new refusal. Whoever asks again before the withdrawal is final at their node must ask once more, under any token of that node.

The ledger keeps 33 receipts for each node, and at first a forgotten try stood if so many later withdrawals came from its node before it expired. Now a receipt that is let go leaves its agreed time,
and a token's request that is dated no later is `taken_back`. Such a request bears a time that the fleet had reached, so no clock can save it. One that was pending through all those withdrawals must be asked for again.
The test is `so_it_does_however_many_withdrawals_follow_from_its_node`.
