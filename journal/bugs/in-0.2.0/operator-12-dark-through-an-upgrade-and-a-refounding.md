# operator-12: a survivor that was dark through the upgrade and a refounding could not adopt

Found by an independent tester of the operator's tools.

**How it showed.** `adopt` told it to have the stewards bring in rules 6, in a fleet of which no node was left. What it had saved could never leave.

**Cause.** This release leaves a folder alone until that folder's own chain of rosters has left rules 5.

**Fix.** `adopt` and `extend` take the successions from the refounding's file, as far as the one that brings in rules 6. Each is checked from the node's own newest roster, as one from a member would be. Later ones are not taken, so that a file can't move the roster that it is then judged by any further.

**Tests.** `operator_cases.a_survivor_that_missed_the_upgrade_and_a_refounding_adopts`, which needs the earlier programs.
