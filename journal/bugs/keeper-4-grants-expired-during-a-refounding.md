# keeper-4: what had been granted expired during a refounding

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** It was found by reading, and by a tester on real processes. A dispatch or a revocation may wait ten minutes, and a real refounding takes longer. So no left-out crew would have come back, and a revoked key
worked again. A lockout with an expiry came back refused, and its turbine was free with a person aboard. Nobody brought a lost member's dispatch, or the row of a turbine that it had added.

**Cause.** They were judged as if they had been pending all along.

**Fix.** A survivor *restores* what it saw granted, whoever its author was: it forwards it under the same id, and says so. Its expiry is then held to the time of the checkpoint.
That goes for a dispatch, a relief, a change of the register, and a lockout or lock with an expiry. Nothing that frees a turbine can be restored. A restored crew is not safe to board without a word, since a survivor that lagged may bring one that has left.
The ledger takes these only in the new fleet's first ten minutes. A step of agreed time counts for 30 s at most, since survivors may start hours apart.

To spare them the expiry for good was weighed. A captured node could then keep a signed dispatch, and play it at any time in the life of a refounded fleet.

**Tests.** The ledger's `restoring.rs`, and the cases `crews_and_a_revocation_outlive_a_refounding_that_takes_longer_than_they_may_wait` and the next.
The two cases of [operator-9](operator-9-a-request-that-had-lost-was-made-again.md) asked that nothing be granted on the turbine. They now ask for the true crew's dispatch, and nothing else.

**Cost.** A change of the rules, and a byte in a forward. Nothing proves that a thing was granted. So in those ten minutes a liar can have one granted that was truly signed for the old fleet, had not expired at the checkpoint, and was never granted.
A survivor that lagged can bring back a crew that had come off. Its dispatcher must clear it again, unless [a later one takes its place](second-1-what-overtook-a-restore.md). What only a later survivor holds is refused as `expired`, which is [verdicts-5](verdicts-5-a-survivors-pending-lockout-won.md).
