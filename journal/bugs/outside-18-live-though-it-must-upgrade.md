# outside-18: a node was live for a moment though it must upgrade

**How it showed.** In one run of `sound_node_left_behind`, a node without the new rules gave `must_upgrade` and `live` in one status, and then listed lockouts.
M14 says that such a node is never live. No list was seen to be wrong.

**Cause.** Its state did not look at the rules. It stopped being live only because it hung up on its neighbours, at its next tick.

**Fix.** A node that lacks the fleet's rules is not live, whatever its evidence and its links.

**Tests.** `a_node_is_not_live_from_the_step_in_which_it_learns_of_rules_that_it_lacks` looks after every input, in simulation, so it is no race.
The cases `node_left_behind_is_asked_without_a_pause` and `sound_node_left_behind` are played on request.

**Cost.** None.
