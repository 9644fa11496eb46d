# annex-4: a NOT isolated by an unknown id misses a turbine that has just moved

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/api.md`: it stands for every turbine that the node speaks for. `docs/locks.md`: that includes one which left within 30 days.

**How it showed.** The retraction was final, and the turbine stayed safe to board. The alarm `unheeded` was raised.

**Cause**, from reading the code. `speaks_for` asks the annex's moves, but `meanings` takes only the author's present rows.

**Fix.** Under rules 7 such an id stands for all that `speaks_for` allows. That also mends a relative: a node that gave a word before there was a register could not take it back by an unknown id, and was refused as `not_platform`.

**Cost.** A slip in an id bars more turbines: those that left its node within 30 days, and any live lockout that the register does not list.

**Tests.** `revocations_after_restarts.old_platform_retracts_by_an_id_that_nobody_knows`, `bars::so_it_can_by_an_id_that_nobody_knows` and `words::a_word_from_before_the_register_can_still_be_taken_back`.
