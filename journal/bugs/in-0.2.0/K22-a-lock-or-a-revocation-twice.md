# K22: a lock, a revocation or an old lockout could be granted twice

**Found by** a review of the known issues and the code behind them.

**How it showed**, in tests of the ledger. A first try lay on a backup while its repeat was granted, and came after the ledger had forgotten that key. A lock that its owner had taken off went on again, or a new key was revoked. So was a lockout that release 0.2.0 had signed granted again.

**Cause.** To refuse every lock that might be a repeat would refuse one that a person is relying on, so all were let through. And 0.2.0 signs that it has searched the whole order, whatever it knew.

**Fix.** A second grant needs the first to have been undone. Rules 7 note when each person's lock last came off a live lockout, and when each key last changed, and refuse a possible repeat only if that was after its author looked.
A claim to have searched everything counts only up to the start of rules 7, which 0.2.0 can't have seen.

**Tests.** In `repeats`: `a_lock_or_a_revocation_is_refused_only_if_its_like_may_have_been_granted_and_undone`, `so_is_a_lockout_whose_author_claimed_to_know_every_key_as_release_0_2_0_did`.

**What is left.** What rules 6 granted, undid and forgot has left nothing to go by. And in a refounded fleet a lock goes to the turbine's present lockout if its own has ended, so a repeat can go on there, where it only protects.
