# core-10: a retraction by the id of a lockout that had ended was refused

**How it showed.** A tester of the core found it, on real processes. A platform on an empty disk, in a cut, saved NOT isolated by a lockout's id. That lockout was released meanwhile, and
the turbine locked out again. The retraction was refused as `no_such_lockout`, and the turbine was safe to board.

**Cause.** A node that does not know an id signs it as it is, and the ledger knows only live lockouts.

**Fix.** With a register, such a retraction stands for every turbine of its platform. A trial fleet has no platforms, so there it [waits](outside-23-an-old-repeat-on-a-new-disk.md) until its node has
fetched that lockout's entry and recalled the turbine. It is refused only if the whole order has no such id, at a node that has proved itself current since.

**Tests.** `a_retraction_by_the_id_of_a_lockout_that_has_ended_stands_for_the_next`, and `with_no_register_it_stands_for_that_turbine_alone`.

**Cost.** A platform's other turbines need their word again, also after an id that never was one. In a trial fleet it is pending for a round or two longer, and a whole id that never was one gets 202 and is then refused.
