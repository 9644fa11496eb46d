# state-14

Found by an independent tester of observed state and history.

**How it showed.** A resumed stream is not told that session 0 has ended.

**Cause**, from reading the code of 0.2.0. an id holds the sum of the sessions (api/sources.rs:45, compared at api/observed.rs:359). Any two lists with one sum are alike, such as 1 and 2 against 3.

**Fix.** An event's id holds a hash of the members with their sessions.

**Cases.** `state_cases.a_resumed_stream_is_told_that_a_bridge_has_died`.

**Cost.** None.
