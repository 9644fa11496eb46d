# state-17

Found by an independent tester of observed state and history.

**How it showed.** A batch that marks and then sets a register gets a false `type_clash`.

**Cause**, from reading the code of 0.2.0. observed/update/context.rs:121 clears what is in the way only for a batch's first update of a key, and a mark has no type.

**Open.** `state_cases.a_deleted_key_takes_another_type_after_a_mark_in_the_same_batch`.
