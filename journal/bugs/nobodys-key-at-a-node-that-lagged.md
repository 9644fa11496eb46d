# "Nobody's key", at a node that lagged

**Seen** once on a crowded machine, in the set-up of a case. An offer of a key was final at one node, and the command at the next said that it was not offered.

**Cause.** The command looks a key up with `stale=true`, so that people can sign in a cut, and took that view's silence for a no.

**Fix.** If it does not find the key, it gives the node 20 s to prove itself current, and looks again. The case is `a_key_that_was_offered_elsewhere_signs_at_a_node_that_lags`.
