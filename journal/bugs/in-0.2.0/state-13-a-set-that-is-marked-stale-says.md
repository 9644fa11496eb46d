# state-13

Found by an independent tester of observed state and history.

**How it showed.** A mark on a set is confirmed and has no effect.

**Cause**, from reading the code of 0.2.0. only `read_register` reads marks (observed/view/reading.rs:177), and a mark has no type to clash. By the code a counter is the same.

**Open.** `state_cases.a_set_that_is_marked_stale_says_so`.
