# keeper-1: after a refounding, a follower never sent a lockout

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of this fix.

**How it showed.** A tester found it, on real processes. A survivor on a thin link saved a lockout. Three minutes later no other node had heard of it.

**Cause.** The waits of [late-1](late-1-a-final-lockout-was-deferred.md) ran from when the node was first live, and a follower never is.

**Fix.** They also run from when it follows and has a certificate of the new fleet.

**Test.** The case `a_followers_lockout_is_ordered_after_a_refounding`.

**Cost.** None.
