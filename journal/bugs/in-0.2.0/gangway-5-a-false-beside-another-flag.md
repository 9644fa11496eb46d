# gangway-5: another field hides a plant's `false`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/mqtt.md`: a `false` needs no syntax, and whatever may be one retracts.

**How it showed.** `{"isolationCommanded":true,"isolated":{"value":false}}` retracted nothing, and a turbine that was proved dead stayed safe to board. With `isolation_commanded` it retracts.

**Cause.** Once `true` follows any word with `isolat` in it, `may_be_false` passes over every `false` that does not directly follow such a word.

**Open.**

**Test.** `gangway_cases.false_beside_another_flag`.
