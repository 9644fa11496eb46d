# verdicts-4: a lock came before its lockout, and was refused

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of this fix.

**How it showed.** A tester of the ledger's fixes found it, on real processes. A survivor's lockout and a lost member's lock were left out of a refounding. The other survivor was started five seconds earlier, and forwarded the lock.
That was refused, and then the lockout was granted with nobody on it. A survivor's own lock went the same way, as its fixer found by reading.

**Cause.** A lock was held back only while its lockout was pending at that node, which it is not until its author is heard.

**Fix and cost.** See verdicts-3: it waits until its lockout is live.

**Tests.** The cases `a_lost_members_lock_waits_for_the_lockout_of_a_survivor_that_starts_later` and `a_survivors_lock_waits_for_the_lockout_of_a_survivor_that_starts_later`.
