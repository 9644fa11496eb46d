# gangway-9: a bar goes to the first row that it could mean

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/promises.md`: a bar outlasts changes of the register.

**How it showed.** Ada said that A01-02 was NOT isolated. One change replaced that row with A12, and the next added A102. A102 was safe to board. If one change adds both, it is barred.

**Cause.** `Lockouts::respell_bars` deletes the bar under its wider spelling as soon as any row has it.

**Fix.** A spelling with several readings is laid by when it gives its bar away, and bars each later row that it could mean. Such a row needs one word even if the first has long been answered.

**Test.** `isolation_withdrawals.bar_goes_to_the_first_row_that_it_could_mean`.
