# state-13

Found by an independent tester of observed state and history.

**How it showed.** A mark on a set is confirmed and has no effect.

**Cause**, from reading the code of 0.2.0. only `read_register` reads marks (observed/view/reading.rs:177), and a mark has no type to clash. By the code a counter is the same.

**Fix.** A set is read with its marks. Each holds until its author changes the set in a later batch, and buries no other member's.

**Test.** `state_cases.a_set_that_is_marked_stale_says_so`.

**Cost.** A node of 0.2.0 has the same state, and shows no such mark.
