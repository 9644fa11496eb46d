# warden-3: `refound extend` and `adopt` failed between a node's two keys

**How it showed.** A tester rotated a stopped node, ran `join --via` there, and lost the fleet before it had started. Both commands said that its key belonged to no member (M9, M13).

**Cause.** The saved roster named the next key, and only `run` finished the switch to it.

**Fix.** `extend`, `adopt` and `roll-back` finish it as `run` does, before they read the node.

**Tests.** The case `a_survivor_that_has_saved_the_roster_with_its_next_key_adopts`. None plays `roll-back` in that state.

**Cost.** The switch stays made even if the command then refuses, as it would after a start.
