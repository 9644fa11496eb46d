# order-5: an old repeat on a new disk got 409 at its signature

**How it showed.** A tester found it, on real processes. A client repeated a draft on a new disk. When the supervisor signed, the answer was `turbine_locked`, of that client's own lockout.

**Cause.** The fix of [outside-23](outside-23-an-old-repeat-on-a-new-disk.md) covered the making of a draft, and a signature is screened again.

**Fix.** It covers the signature too, which gets 503 `history_missing`.

**Test.** `nor_is_the_signature_on_a_draft_that_may_be_one_and_a_draft_with_no_key_does_not_wait`.

**Cost.** None.
