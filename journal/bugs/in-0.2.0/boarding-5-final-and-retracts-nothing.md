# boarding-5: a NOT isolated by id was final and retracted nothing

**Found by** an independent tester of boarding and permits.

**How it showed.** Signed under a dispatch's id, a mistyped one or an ended lockout's, it was `final`, and the turbine stayed safe.

**Cause.** Only live lockouts' ids were matched, and one that matched none was granted for a lockout that might come.

**Fix.** Under rules 7 any live grant's id names its turbine. One that bars nothing is refused, and raises `unheeded`. Its record names no turbine that it did not bar.
A signature can't be made again by the node, so the rest of the cure is that people sign a turbine's name.

**Tests.** `bars::the_id_of_any_live_grant_names_its_turbine`, `bars::one_that_bars_nothing_is_refused`, and the three `boarding_cases.retraction_by_*`.

**Cost.** One that overtakes its own lockout is refused, though that lockout still begins barred.
