# outside-16: a merged retraction forgets its key at a restart

**How it showed.** Twice in `python3 tests/outside --nodes 13 --register`, seed 73, as a breach of `once` (D7). A cut-off platform had five retractions
pending for one turbine, and answered a further one with the fifth's record. After a restart on the same disk, a repeat with the same `Idempotency-Key` got a new id.
It errs on the safe side: the turbine's word is taken back once more, and must be given again.

**Cause.** The key of a merged request went only to the archive, which is not flushed before an answer, and not to the log.

**Fix.** It is logged with the retraction that stands for it, and flushed before the answer.

**Test.** The case `repeat_of_a_merged_retraction`.

**Cost.** A flush for each such request that has a key.
