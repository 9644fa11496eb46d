# leads-12: a removed node confirmed writes that could reach nobody

Found by an independent tester of the earlier testers' leads.

**How it showed.** A node that said `standing: removed` answered 101 adds with 200, and the fleet counted none.

**Cause.** No write looked at the roster.

**Fix.** A node that knows it is removed or expelled refuses. So does one whose key was replaced, unless it has the new key in `next.key`, which will sign for those writes. The answer is 503 `not_a_member`: bridges, those of 0.2.0 too, drop a batch that gets the 409 that the finder proposed.

**Test.** The case `suspected_losses.removed_node_confirms_readings_that_reach_nobody`.

**Cost.** A node that awaits its readmission takes no telemetry meanwhile.
