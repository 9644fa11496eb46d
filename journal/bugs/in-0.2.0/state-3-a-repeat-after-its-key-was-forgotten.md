# state-3: an add counted twice if it was repeated after its key was forgotten

Found by an independent tester of observed state.

**How it showed.** An add of 7, 16,400 keyed readings and a repeat of the add gave 14.

**Cause.** Its receipt was still in the node's own state, where no write looked.

**Fix.** A keyed write is also held against those receipts, and answered as a repeat.

**Test.** The case `state_cases.an_add_counts_once_when_it_is_repeated_after_its_key_was_forgotten`.

**Cost.** 384 comparisons for each keyed write.
