# operator-1: a retraction that a refounding left out, on a turbine with no lockout in its checkpoint

**How it showed.** A tester of the runbooks found it, on real processes. A platform said NOT isolated after the checkpoint, and was lost. A survivor proposed its lockout
and its crew again, and with no act by anyone the turbine was safe to board, with a permit.

**Cause.** The fix of [rosters-8](rosters-8-safe-to-board-after-a-refounding.md) reached only the lockouts that were live in the checkpoint.

**Fix.** A refounding counts as a retraction for every turbine that has a platform in the register, locked or not. So its lockouts need a word until one is final.
Besides, survivors now forward a lost member's retraction ([disks-7](disks-7-a-proposal-vanished-with-its-key.md)), which covers a fleet with no register.

**Tests.** The cases `a_retraction_that_the_survivors_hold_outlives_a_refounding` and `a_lockout_and_crew_that_are_made_again_keep_their_retraction`,
and `after_a_refounding_a_turbine_needs_one_word_and_a_lockout_that_is_made_again_its_own`.

**Cost.** After a refounding every such turbine needs its platform's word once, whatever the register says.
