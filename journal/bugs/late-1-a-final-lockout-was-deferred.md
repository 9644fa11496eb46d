# late-1: a final lockout was deferred, and lost its turbine

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fixes of verdicts-3 to -5 found it, on real processes. A lockout was final, and its node was cut off before it heard so. A person locked on at another node, and a refounding left both out.
One survivor stayed dark. All who knew of the lockout were live for 15 s, the turbine showed as free, and another person was granted it. Before [that fix](verdicts-3-a-lost-members-pending-lockout-won.md), the second lockout was refused.

**Cause.** Only its author could bring a survivor's lockout, and a node defers each that it did not itself see in force. The survivors that saw it in force brought nothing. And a lockout that was asked for anew waited for nobody.

**Fix.** The ledger takes a forward of a survivor's lockout or lock, if that was signed for a former fleet. It keeps its id, so it is judged once, whoever brings it.

- Every survivor brings those that it saw in force, 3 s after it is live. Their authors go first, since they may know of a release and a successor.
- It brings those that it only held as pending too, deferred like its own.
- A new lockout waits until its node has first been live for 10 s. The log notes when that is over, so a restart does not end the wait.

**Tests.** The cases `a_lockout_whose_author_missed_its_verdict_keeps_its_turbine_and_its_lock`, `a_lockout_that_is_asked_for_before_the_new_fleet_runs_does_not_beat_one_that_was_left_out`
and `a_lockout_that_only_a_lagging_survivor_thinks_in_force_does_not_beat_its_successor`. In the ledger, `of_a_survivor_only_a_guard_of_the_former_fleet_can_be_forwarded_and_each_once`.

**Cost.** That wait, and one more kind of record. A survivor that lagged, or a liar, can bring back a left-out lockout or lock that had ended. Its holder must end it again.
