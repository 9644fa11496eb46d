# hatch-11: a bridge with a slip can miss a retained `false` as it starts

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** While the register lacks a `--turbine`, any of the platform's turbines is retracted by its `false`.

**How it showed.** A real bridge was given `TO44` for T044, whose `false` was retained at `isolated/T044/state`. One start of eight retracted nothing. So it is if the node takes 2 s to list its lockouts, and T044 then stays safe to board, with a permit.

**Cause.** `Isolations::hear` looks for registered names among the levels only once it has a view of the node. A retained message can come before the first.

**Fix.** None yet. It could look through its strangers' topics again when the first view comes, as `gain` does.

**Test.** `isolation_bridge_settings.retained_false_at_the_start_of_a_bridge_with_a_slip`.
