# core-10: a retraction by the id of a lockout that had ended was refused

**How it showed.** A tester of the core found it, on real processes. A platform on an empty disk, in a cut, saved NOT isolated by a lockout's id. That lockout was released meanwhile, and
the turbine locked out again. The retraction was refused as `no_such_lockout`, and the turbine was safe to board.

**Cause.** A node that does not know an id signs it as it is, and the ledger knows only live lockouts.

**Fix.** With a register, such a retraction stands for every turbine of its platform.

**Test.** `a_retraction_by_the_id_of_a_lockout_that_has_ended_stands_for_the_next`.

**Cost.** A platform's other turbines need their word again, also after an id that never was one. A trial fleet has no platforms, so there it is still refused, and its client is told so: name the turbine.
