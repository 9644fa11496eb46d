# yard-3: a lost bar on a turbine that has moved

**Found by** an independent tester of the operator's tools.

**The promise.** A dark survivor's retractions are restored, and no plant overrules a person's.

**How it showed.** An operator's NOT isolated of T1 was final at a dark survivor. T1's platform was lost, so the new fleet gave it another. The survivor then adopted, before any word. The retraction was refused as `not_platform`, which raised `unheeded`, and the plant alone made T1 safe to board.

**Cause.** A lost bar is sent as a doubt of the turbine's old row. `Work::first_of` counts a doubt only while the register has that row, so the bar leaves no entry.

**Fix.** A lost bar counts once for its turbine's name, whatever has become of the row.

**Test.** `kept_through_refounding.dark_survivors_retraction_of_a_turbine_that_has_moved`.
