# locks-18: conflicts with what is pending

**How it showed.** One node took two handovers of one lockout, a release after a handover, a dispatch after an override that releases, and a lock after a release. The order refused the second of each.
The review of d77cf73 found it.

**Cause.** Screening had a list of pairs, and these were not on it.

**Fix.** Where two act on one lockout, the pending one is carried out on a copy of it, and the rules are asked about the other. The answer is `releasing` if the lockout would be gone, and otherwise `already_pending`. A platform's word is never refused for this.

**Tests.** `a_node_refuses_what_a_pending_handover_override_or_release_would_defeat`.

**Cost.** A lock is refused while a release of its lockout is pending, which tells its owner not to board.
