# observed-35: a retired key's thief could have its successor's batches undone

**How it showed.** A thief put the fingerprints of the new key's batches, which every node holds, into the one late snapshot that [a liar can bring in](../design/one-say-for-a-retired-key.md). The author took its own batches for repeats,
and took them out: an alarm was gone. The fixer of [outside-21](outside-21-a-repeat-replaces-a-later-reading.md) found it, by reading.

**Cause.** A batch had one fingerprint under every signing key.

**Fix.** The signing key is part of it, so only one who knows the client's idempotency key can make it for another. Across keys the author finds its repeats by those keys, as it remembers or has logged them (`replica/refold.rs`).

**Test.** `a_thief_of_a_retired_key_has_no_batch_of_its_successors_taken_for_a_repeat`.

**Cost.** Across a new key, a repeat stays if its idempotency key is forgotten and its segment has been thinned. `a_repeat_across_a_new_key_counts_once_though_its_idempotency_key_is_forgotten` is expected to fail.
Nothing is then left from which to make its fingerprint under the other key, and one that could be made without that is the thief's too.

**What is left.** A client must choose keys that can't be guessed, as the bridges do. A thief that guesses one can sign the very bytes that a lost disk would have, and a dark node brought back,
so no fix is possible. `nor_does_one_that_guesses_the_idempotency_key` is expected to fail.
