# gangway-5: another field hides a plant's `false`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/mqtt.md`: a `false` needs no syntax, and whatever may be one retracts.

**How it showed.** `{"isolationCommanded":true,"isolated":{"value":false}}` retracted nothing, and a turbine that was proved dead stayed safe to board. With `isolation_commanded` it retracts.

**Cause.** Once `true` follows any word with `isolat` in it, `may_be_false` passes over every `false` that does not directly follow such a word.

**Fix.** No `true` hides the word `false`. It excuses a 0 or a `no` only if a field is called just `isolated`, and every field on isolation is true or null. A word is another's name only if no comma, line's end or bracket lies between, so a CSV header that ends in `quality` hides nothing either. Nor does a `reason` that is an object.

**Test.** `isolation_withdrawals.false_beside_another_flag`. Also `a_false_is_found_whatever_is_around_it`.

**Cost.** A `true` with a field of its own that is `false` retracts, where it was silence.
