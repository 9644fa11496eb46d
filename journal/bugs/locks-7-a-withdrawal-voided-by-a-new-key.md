# locks-7, disks-2, outside-2: a withdrawal voided by a new key

**How it showed.** A lock-off or a release waited in a cut with its withdrawal, while its node got a new key or the fleet was refounded. The withdrawal was refused as `not_withdrawable`, and the other granted.
The review of d77cf73 found it.

**Cause.** A withdrawal encloses its proposal, and was granted only if the member's signature on that still held. A node signs its proposals again, but can't reach into a withdrawal, least of all another node's.

**Fix.** The verdict no longer rests on that signature. A token withdraws only at its own node, whose signature on the withdrawal speaks for what it encloses. A person's withdrawal rests on their own enclosed signature, which it spends.

Former keys are not taken. An *origin* is spent only on its author's present word, so a forgery silences nobody. Where that word is lacking the ledger keeps the proposal's id instead (`withdrawn.rs`), so that it gets no second entry when it is signed again. For the same reason a pool holds back only the very proposal that is enclosed. A repeat of a withdrawal, under its idempotency key, is known for one after the change of key too.

**Tests.** `a_withdrawal_that_comes_first_stands_though_its_node_has_a_new_key` and `…_in_a_refounded_fleet`, `one_made_at_another_node_stands_through_a_new_key_and_a_refounding`, `a_forgery_within_one_spends_no_origin_even_under_a_key_that_its_member_once_had`, the drawn `a_lock_comes_off_only_in_time_and_if_no_withdrawal_came_first`, and the cases `withdrawal_across_new_key` and `a_withdrawn_…`.

**Cost.** New rules, and up to 32 ids in the ledger for each member. Past that, a withdrawn proposal could be refused a second time. The member's signature in a `withdrawn` entry need not hold, so a person with a captured node can have a request of their own recorded as withdrawn at a node that never saw it.
