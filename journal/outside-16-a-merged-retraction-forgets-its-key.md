# outside-16: a merged retraction forgets its key at a restart (open)

**How it showed.** Twice in `python3 tests/outside --nodes 13 --register`, seed 73, as a breach of `once` (D7). A cut-off platform had five retractions
pending for one turbine, and answered a further one with the fifth's record. After a restart on the same disk, a repeat with the same `Idempotency-Key` got a new id.
It errs on the safe side: the turbine's word is taken back once more, and must be given again.

**Cause.** Inferred from outside. With no restart the repeat gets the same record, so the key of a merged request seems not to be saved when it is answered.

**Fix.** None yet. Save the key with the id that it was answered with, before that answer.

**Test.** `python3 tests/cases repeat_of_a_merged_retraction`, which is expected to fail.
