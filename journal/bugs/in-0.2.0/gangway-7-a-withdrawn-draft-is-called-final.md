# gangway-7: a withdrawn draft is answered with an old decision

**Found by** an independent tester of the clients and connectors.

**Promise.** Only what the fleet has agreed is called final.

**How it showed.** Sam handed a lockout to Cat, got it back, began to hand it over again, and withdrew that draft. The answer named the first handover as its decision. In the console, *End this draft* on the half-signed renewal of a proving showed "Final. Agreed by the fleet".

**Cause.** `withdraw` in `api/drafts.rs` takes any like draft that the node still holds for another try, even one that was judged before this was begun.

**Fix.** A like decision counts as a try only if it is pending, or was granted after this draft was begun.

**Test.** `isolation_withdrawals.withdrawn_draft_is_answered_with_an_old_decision`.
