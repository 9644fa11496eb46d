# clients-1: a withdrawal is final though another try has taken the lock off

Found by an independent tester of the clients and connectors.

**How it showed.** Ada signs her lock-off at two dark nodes, and sees both stay pending. She withdraws the first, to go back up. The second node returns sooner, and its try is granted. Her withdrawal is then final, with exit 0, which locks.md gives as leave to go up. Her lock is off.

**Cause.** `Ledger::effect` calls a withdrawal `too_late` only if that very proposal or signature is spent. It does not look at whether the same thing has been done by another try.

**Open.** A withdrawal could be `too_late` if the grant that it would keep has ended. Clears, releases, reliefs and overrides take the same path. A handover keeps its grant's id, and needs a check of its own.

**Case.** `clients_cases.withdrawal_is_final_though_the_lock_is_off`.
