# state-17

Found by an independent tester of observed state and history.

**How it showed.** A batch that marks and then sets a register gets a false `type_clash`.

**Cause**, from reading the code of 0.2.0. observed/update/context.rs:121 clears what is in the way only for a batch's first update of a key, and a mark has no type.

**Fix.** A batch's type for a key is that of its first update that has one. That also goes for outranking another type whose clock is ahead.

**Cases.** `state_cases.a_deleted_key_takes_another_type_after_a_mark_in_the_same_batch`.

**Cost.** None.
