# A name that could mean two groups stopped only one

**Found by** an independent tester of the ledger's rules.

**Seen.** With the groups `S11` and `S101`, `stop-work --group S1-01` stopped `S11` and exited with 0.

**Cause.** The node took the first spelling that fitted.

**Fix.** The node refuses such a name for a stop or a lockout, and lists both groups.

**Test.** `name_that_could_mean_two_groups_stops_and_locks_out_neither`.

**Cost.** None.
