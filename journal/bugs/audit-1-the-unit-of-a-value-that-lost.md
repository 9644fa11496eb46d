# audit-1: a bare value of a shared key brought back the unit of a value that had lost

**How it showed.** Two members wrote a `fleet/` key at once, and the later gave it MW and an age limit. The earlier then set a bare 6, and every node read 6 kW, which never turned stale. That needed no fault.
A tester of observed state found it.

**Cause.** A writer took the unit from its own cell first, though readers showed another's.

**Fix.** It takes it from the value that readers show, and only if that never had one from the next (`update/context.rs`). A unit that is taken away [leaves a tombstone](what-a-cell-says-of-a-unit.md).

**Test.** `a_bare_value_keeps_the_unit_that_was_shown_and_not_that_of_a_value_which_had_lost`.

**Cost.** About 15 bytes for each shared key whose unit a member has taken away.
