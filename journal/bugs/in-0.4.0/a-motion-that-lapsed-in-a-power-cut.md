# A motion that lapsed in a power cut was granted

**Found by** an independent tester of the core, on real processes (core-3).

**How it showed.** Three of four machines rebooted. A motion to remove a member had lapsed meanwhile, and was granted. So was a lockout that had expired.

**Cause.** Voters that have rebooted sign an unknown time. The ledger then judged their winner at the time from before the outage, and voided only what frees a turbine.

**Fix.** Under rules 9, such a winner gives no verdict to any other proposal that has an expiry. The proposal stays pending, and the first winner of known time judges it.

**Tests.** `a_motion_is_left_pending_by_voters_that_do_not_know_the_time_and_judged_by_the_next`, `a_lockout_is_refused_after_a_power_cut_only_if_it_has_expired`, and on real processes `clocks.lockout_that_expires_while_most_machines_reboot_is_refused`.

**Cost.** Those proposals wait a few rounds more after a power cut. A fleet on rules 8 keeps the fault, since its verdicts must match those of 0.4.0.
