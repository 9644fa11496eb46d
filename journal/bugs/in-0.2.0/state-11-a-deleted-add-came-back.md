# state-11: an add that was read and deleted counted again

Found by an independent tester of observed state.

**How it showed.** An add was deleted by another member, and repeated on a new disk with a slow clock. The counter was 7, with no doubt.

**Cause.** Of two tries, the clocks and keys choose which counts. Here they chose the second, and the first had been deleted.

**Fix.** The author signs that the one which counts is a *retry*. A counter is in doubt while it holds a retry and no longer its first try. Choosing by lineage was passed over: nodes that know different starts, or run 0.2.0, would choose differently, and both tries could then be taken out.

**Test.** The case `state_cases.a_repeated_add_does_not_come_back_after_it_was_read_and_deleted`.

**Cost.** Doubt, where a right clock gives the exact sum.
