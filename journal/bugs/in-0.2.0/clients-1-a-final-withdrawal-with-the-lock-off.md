# clients-1: a withdrawal is final though another try has taken the lock off

Found by an independent tester of the clients and connectors.

**How it showed.** Ada signs her lock-off at two dark nodes, and sees both stay pending. She withdraws the first, to go back up. The second node returns sooner, and its try is granted. Her withdrawal is then final, with exit 0, which locks.md gives as leave to go up. Her lock is off.

**Cause.** `Ledger::effect` calls a withdrawal `too_late` only if that very proposal or signature is spent. It does not look at whether the same thing has been done by another try.

**Fix.** Under rules 7 the order refuses a withdrawal as `too_late` if things stand as if its request had been granted. That goes for lock-offs, clears, releases,
reliefs, dispatches, handovers, overrides, holds and enrolments. It still voids the signer's tries, since the ledger can't tell an ended grant from one that a liar keeps back.
`authority::a_withdrawal_is_too_late_once_another_try_has_done_the_same` has the kinds.

**Case.** `clients_cases.withdrawal_is_final_though_the_lock_is_off`.
