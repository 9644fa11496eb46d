# operator-4: a survivor whose key was replaced while it was down could not adopt a refounding

**How it showed.** A tester of the runbooks found it. `adopt` said that the node was not in the new fleet, though that named its `next.key`. The new fleet needed its weight, and was never live.

**Cause.** `adopt` looked only at `node.key`.

**Fix.** It also takes a node whose `next.key` has replaced `node.key` in the new roster. The node switches as it starts, as it does after any interrupted change of key.

**Test.** The case `a_survivor_that_has_yet_to_take_up_its_next_key_adopts`.

**Cost.** None.
