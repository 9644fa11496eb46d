# annex-4: a NOT isolated by an unknown id misses a turbine that has just moved

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/api.md`: it stands for every turbine that the node speaks for. `docs/locks.md`: that includes one which left within 30 days.

**How it showed.** The retraction was final, and the turbine stayed safe to board. The alarm `unheeded` was raised.

**Cause**, from reading the code. `speaks_for` asks the annex's moves, but `meanings` takes only the author's present rows.

**Fix.** None yet.

**Test.** `annex_cases.old_platform_retracts_by_an_id_that_nobody_knows`.
