# A running turbine's NOT isolated vanished when it was locked out

**Found by** an independent tester who worked a week by the manual.

**Seen.** A plant says `false` before its turbine is locked out. The lockout then read `no_word`, and a manual report or a proving was granted with no `--after`, to people who were never told.

**Cause.** A new lockout showed an earlier bar only if a person had made it.

**Fix.** The lockout inherits its plant's bar. A manual report or a proving must name it. The bar is kept beside the lockout and not in its `retraction`, so a crew that waits alongside pages nobody, and a plant that sends `after: null` still counts.

**Test.** `lockout_of_a_running_turbine_shows_its_plants_bar_and_pages_only_once_a_lock_is_on`.

**Cost.** People give `--after` more often. It takes rules 9.
