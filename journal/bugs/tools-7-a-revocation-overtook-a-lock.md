# tools-7: after a refounding, a revocation overtook its person's lock

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of this fix.

**How it showed.** A tester of the operator's tools found it, on real processes. A person locked on and then lost her phone, and her key was revoked. A refounding left both out.
The new fleet ordered the revocation first, and refused the lock as `bad_signature`. She had no key with which to put it on again.

**Cause.** The lock was deferred until its lockout was live. A revocation cites nothing, so it went at once.

**Fix.** A revocation or an enrolment is deferred too, until its node has been live for 10 s and has nothing pending that protects and bears that person's signature, or for two minutes at most.

**Tests.** The cases `a_revoked_persons_lock_outlives_a_refounding` and `a_lock_outlives_a_refounding_though_its_revocation_was_pending`.

**Cost.** A key whose revocation was left out works for that much longer.
