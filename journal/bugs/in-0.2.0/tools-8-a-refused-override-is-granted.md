# tools-8: an override that was refused as lapsed is granted once the time is set

Found by an independent tester of the operator's tools.

**How it showed.** On a fleet that is a month fast, the stewards' override is refused as `motion_lapsed`. After `set-time` the same file is proposed again, and
ends the lockout.

**Cause.** `Ledger::would_spend` is false for a motion that has lapsed. So its node turns it away, and `Membership::use_up`, which would remember the refusal,
never sees it.

**Fix.** The node signs a lapsed motion whose approvals hold, so the order refuses it for good. It costs an entry, and the answer is 202 and then `refused`.

**Case.** `tools_cases.a_motion_that_was_refused_as_lapsed_stays_so_when_the_time_is_set`.
