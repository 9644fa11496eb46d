# keeper-2 and keeper-3: a refounding changed the order of what had been granted

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester found these, on real processes. All that follows was left out, and held by survivors.

- A person enrolled a key and locked on with it. The lock came first, and was refused.
- A key was enrolled and revoked. The revocation came first, and the key then released a turbine.
- A crew was sent and relieved. The dispatch was dropped as ended, the relief was refused, and the turbine showed no crew.
- A fleet was refounded again before it had run. What the first refounding had brought ranked as only pending, and the crew was dropped.

**Cause.** Each kind had its own rule for when to go, and nothing kept what the old order had been.

**Fix.** `adopt` notes in the log what had been granted and is still to count, with its rank. That is the live lockouts, locks and crews, the crews that those relieved, the retractions, and the changes of the register.
A change of the register goes after all that came before it, and before all that came after. So does a relief, among crews. Every survivor brings all that it saw ([keeper-4](keeper-4-grants-expired-during-a-refounding.md)),
and each saw a beginning of one order, so they agree. A second `adopt` treats those that are still pending as granted, and lists them.

**Tests.** The cases `a_lock_under_a_new_key_outlives_a_refounding`, `a_new_key_that_its_owner_revoked_stays_revoked_through_a_refounding` and the next, `a_relief_outlives_a_refounding` and `a_crew_outlives_two_refoundings`.

**Cost.** A record in the log. What follows a left-out change of the register waits a round for each. A tester [broke this again](second-1-what-overtook-a-restore.md). A change that lies beyond a gap in a survivor's order is not ranked there.
