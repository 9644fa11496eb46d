# warden-2: a turbine's doubt was dropped if its position had been corrected

**How it showed.** A tester gave a turbine a platform whose word it needs, where only a dark survivor saw it, and corrected its latitude in the new fleet. `adopt` said that the row would be in doubt. It never was, and the turbine was safe to board with no word (M13).

**Cause.** A doubt named the whole row, and counted only while the register had just that row.

**Fix.** It names what is doubted: the turbine, its platform and whether it needs a word. If the new fleet has changed one of those itself, its word is the later one and stands.

**Tests.** The case `a_turbine_is_doubted_though_its_position_was_corrected_meanwhile`.

**Cost.** A change of the rules.
