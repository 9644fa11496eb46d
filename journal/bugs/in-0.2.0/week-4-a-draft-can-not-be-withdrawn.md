# week-4: a draft can not be withdrawn

**Found by** an independent tester of a first week's use.

**How it showed.** A half-signed override could not be withdrawn or followed, and was later signed.

**Cause.** Nothing ended a draft.

**Fix.** `withdraw` and `wait` take a draft's id. A withdrawal also ends that token's other drafts of the same.

**Test.** `first_week.an_override_that_waits_for_a_signature_is_withdrawn`.

**Cost.** Any `person` or `operator` token at that node can end a draft.
