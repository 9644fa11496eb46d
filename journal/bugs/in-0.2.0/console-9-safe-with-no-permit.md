# console-9. Safe to board, with no permit and no way to get one

**Found by** an independent tester of the console.

**How it showed.** After a lapsed proving the permit needed a fresh word, and *More* had no *Isolated*. Nor had it while the plant was silent.

**Cause.** The button went by the order's last word, which may no longer count.

**Fix.** The platform's console always offers it. Under rules 7 the ledger also stops calling such a turbine safe.

**Test.** `a_permit_after_a_lapsed_proving` and `words_of_isolation_are_always_at_hand`, in `tests/cases/console_cases.py`.
