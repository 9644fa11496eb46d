# state-7: history, exports and trends counted a repeated add twice

Found by an independent tester of observed state.

**How it showed.** The counter was 7, and history had two adds of 7.

**Cause.** History never asked which batches are repeats.

**Fix.** It leaves out the adds of those that the signed facts call repeats, in a node's own reading and in an author's answers.

**Test.** The case `state_cases.a_trend_counts_a_repeated_add_once`.

**Cost.** Each page works out its authors' facts, which a view keeps.

**Later.** A gap that was filled from a carrier's records or a keeper's copy still listed both. Those are now read by the same facts: `a_repeated_add_is_listed_once_from_a_keepers_copy_and_from_what_was_carried`.
