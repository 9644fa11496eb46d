# core-11: a request that was too large to withdraw (partly open)

**How it showed.** A tester of the core found it, on real processes. The withdrawal of the largest change of the register was answered 400, and the change became final.

**Cause.** A withdrawal encloses the whole proposal, and has the same limit of size.

**Fix.** A change of the register must leave 768 bytes, which is room for a withdrawal with no reason. One that gives a long reason may have to be asked again without it.

**Test.** `the_largest_change_of_the_register_can_be_withdrawn`.

**Cost.** A change takes about 45 turbines, not 84.

**Open.** An override can't be made in parts, so to limit it would refuse one that a full turbine needs. With some twenty long names and a long reason it can't be withdrawn. That is said at once, and it expires in five minutes.
To let withdrawals be larger would raise what every event may carry and every relay must push by half, since a heavier event is seldom cited. That has not been tried. `so_can_the_largest_override` is marked as expected to fail.
