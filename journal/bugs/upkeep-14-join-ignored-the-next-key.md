# upkeep-14: `join --via` ignored the next key

**How it showed.** A tester suspected it. On a node whose key was rotated while it was stopped, `join --via` said that it was no member.

**Cause.** It dialled only with `node.key`.

**Fix.** If that fails for all of `--wait`, it dials with `next.key`. The node switches when it starts.

**Test.** The case `join_uses_a_next_key_that_the_fleet_has_taken`.
