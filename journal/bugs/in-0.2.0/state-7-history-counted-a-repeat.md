# state-7: history, exports and trends counted a repeated add twice

Found by an independent tester of observed state.

**How it showed.** The counter was 7, and history had two adds of 7.

**Cause.** History never asked which batches are repeats.

**Fix.** It leaves out the adds of those that the signed facts call repeats, in a node's own reading and in an author's answers.

**Test.** The case `state_cases.a_trend_counts_a_repeated_add_once`.

**Cost.** Each page works out its authors' facts, which a view keeps.

**What is left.** A gap that is filled from a carrier's records or a keeper's copy may still list both.
