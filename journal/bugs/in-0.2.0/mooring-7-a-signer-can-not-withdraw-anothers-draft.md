# mooring-7: a signer can't withdraw a draft that another began

**Found by** an independent tester of decisions, disks and keys.

**What was expected.** Whoever has signed a draft can withdraw it before the last signature.

**How it showed.** Ann began her enrolment with her `person` token, and Cat signed it with her own. Cat's withdrawal got 403, with the advice to run it again. Cy then signed, and the key was enrolled on Cat's signature.

**Cause**, from reading the code. `withdraw` in `api/drafts.rs` lets a `person` token end only the drafts that it began, whoever has signed them.

**Fix.** That cure is undone, so [saved-1](saved-1-anyone-ends-a-draft.md) is open.

**Test.** `old_disks.signer_withdraws_a_draft_that_another_began`.
