# feeds-8: after a lost disk, a repeat of a former key's batch replaced a later reading

**How it showed.** A node saved 1 with an idempotency key, got a new signing key, saved 2 and lost its disk. The first batch was repeated before it had caught up, and every node ended with 1. A tester of observed state found it.

**Cause.** The new key's branch could come back first, and be joined before the old key's showed the batch to be a repeat.

**Fix.** That of [feeds-7](feeds-7-a-repeat-was-carried-over.md), with the same remainder.

**Tests.** `a_repeat_of_a_former_keys_batch_undoes_nothing_that_the_present_key_wrote_on_the_lost_disk`, and the case `repeat_of_a_former_keys_batch_after_a_lost_disk`.

**Cost.** None.
