# locks-21: a second try outlived a withdrawal

**How it showed.** Ada signed her lock-off at two nodes and withdrew one. The withdrawal was final, and the other took her lock off. A second override, relief, dispatch, handover or change of the register did the same even at one node. And a captured node could keep an old withdrawal back, order it after a later one, and so revive a lock-off that the later one had voided. It could also keep the lock itself back until the withdrawal was final.
Who found it was not recorded.

**Cause.** The first cure for locks-3 was for three kinds and one node, and remembered only the withdrawal that was ordered last.

**Fix.** Each withdrawal makes a receipt, which covers its id and the receipt before it (`work/retakes.rs`). A draft names the last receipt for its kind and grant. It is refused as `signature_used` if one of its signers has withdrawn since, at whatever node. Dates would not do, since nodes choose them. Only the withdrawer's own signatures are voided, so one controller can't hold up two others who have withdrawn nothing of the kind (but see locks-26).

**Tests.** `a_second_try_goes_with_the_first_whatever_its_node_or_its_kind`, `an_old_withdrawal_that_was_kept_back_does_not_undo_a_later_one`, `a_second_try_is_void_though_its_node_kept_the_lock_itself_back`, `one_controller_can_not_hold_up_two_others_by_withdrawing`.

**Cost.** Whoever signs again at a node that has yet to see their withdrawal must sign once more. About 85 bytes of the ledger for each person, kind and live grant with a withdrawal, and for each person's last few on other grants. A withdrawal by someone to whom the grant has yet to be handed voids no other try. For tokens, see locks-24.
