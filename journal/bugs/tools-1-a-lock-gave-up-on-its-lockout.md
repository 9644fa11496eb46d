# tools-1: a lock gave up on its lockout, a moment before that came

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of this fix.

**How it showed.** A tester of the operator's tools found it, on real processes. A lockout was final, though its node never heard so, and a person locked on elsewhere. A refounding left both out, and all survivors started
within six seconds. The lock was ordered first and refused, and the turbine could be released with its owner aboard.

**Cause.** The author deferred its lockout until every member had been in reach for 10 s. The lock's node gave up waiting for it after the same 10 s, on a timer that had begun earlier.

**Fix.** Survivors that saw the lockout in force now bring it ([late-1](late-1-a-final-lockout-was-deferred.md)). And what waits for a grant gives up only after 30 s.

**Test.** The case `a_lock_waits_for_a_lockout_that_its_author_has_deferred`.

**Cost.** A lock whose lockout never comes is refused 20 s later.
