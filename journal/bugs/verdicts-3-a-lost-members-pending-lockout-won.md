# verdicts-3: a lost member's pending lockout beat the one with people on it

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the ledger's fixes found it, on real processes. A lockout, its crew and a lock were final and left out of a refounding. A lost member's rival lockout, which could only have been refused,
was forwarded and granted first. The crew and the lock were refused, and the rival's holder could release the turbine.

**Cause.** The fix of disks-7 forwards all that was pending. More widely, each survivor brought its part at once, and nothing gave the parts an order. That is the cause of verdicts-4 and -5 too.

**Fix.** One rule for all three, in `deferring.rs`, for a node's own proposals and for those that it forwards. The lockouts that were in force go at once. `adopt` notes the rest in the new log as *deferred*, and they are pending meanwhile.

- What cites a left-out grant goes when that grant is live.
- Any other lockout goes when the node has been current for 10 s with every member in reach, and no lockout that went first is pending on its turbine. So does whatever cites a grant that never came.
- A lockout of which its node knows no rival goes after two minutes in any case, since a vessel may be dark for days.

**Test.** The case `a_lost_members_pending_lockout_does_not_beat_the_one_with_people_on_it`.

**Cost.** A new record in the log, and those waits. A lock whose lockout's author never returns is pending until the stewards remove that member. What is left is in verdicts-5.
