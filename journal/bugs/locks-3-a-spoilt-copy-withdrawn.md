# locks-3: a spoilt copy withdrawn, and the real one played

**How it showed.** A captured node showed Ada her lock-off with a spoilt signature. Her withdrawal of that became final, and the node then had the real one granted. A false signature beside a true one also kept a refusal from spending it.
The review of d77cf73 found it.

**Cause.** Nobody checked the people's signatures within a withdrawal, and only a signature that holds is spent.

**Fix.** A withdrawal is granted only to someone whose enclosed signature holds. A copy with no signature at all, of what needs one, can't be withdrawn by its node's token either. Every verdict spends each signature that holds.

A node could also say "try again", and keep the first signature while the second was withdrawn. That is [locks-21](locks-21-a-second-try-outlived-a-withdrawal.md).

**Tests.** `a_lock_stays_on_once_the_withdrawal_of_its_one_lock_off_is_final`, `a_signature_that_holds_is_spent_by_a_refusal_though_a_false_one_stands_beside_it`, `a_copy_that_its_signer_never_signed_can_not_be_withdrawn_in_place_of_the_real_one`, `nor_can_a_node_withdraw_an_unsigned_copy_by_itself`, `a_node_that_had_it_signed_twice_can_not_play_the_one_that_was_not_withdrawn`.

**Cost.** A forged request has all of its three signatures checked, and not only the first. One who is being enrolled can't withdraw that with their old key, though either controller can.
