# late-1: a final lockout was deferred, and lost its turbine (open)

**How it showed.** A tester of the fixes of verdicts-3 to -5 found it, on real processes. A lockout was final, and its node was cut off before it heard so. A person locked on at another node, and a refounding left both out.
One survivor stayed dark. All who knew of the lockout were live for 15 s, the turbine showed as free, and another person was granted it. Before [that fix](verdicts-3-a-lost-members-pending-lockout-won.md), the second lockout was refused.

**Cause.** A node defers each lockout that it did not itself see in force, for two minutes if any member is out of reach. It tells nobody of what it defers, so other nodes take a rival, and that goes at once.
The survivors that saw the lockout in force bring nothing, since its author is not lost. A lockout that was only pending loses to a later one in the same way.

**Fix.** None has been tried. Survivors that saw the lockout in force could turn its rivals away until it has a verdict. The deferring stays, since the bug that it mended needed
no act by anyone, and this one needs new work on a turbine that `adopt` has listed.

**Test.** The case `a_lockout_whose_author_missed_its_verdict_keeps_its_turbine_and_its_lock` is expected to fail.
