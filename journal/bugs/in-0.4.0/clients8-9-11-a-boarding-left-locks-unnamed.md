# clients8-9 and 11: a boarding that failed left locks unnamed

**Found by** an independent tester of the clients.

**Seen.** With two people's locks pending, the error named only the first. A boarding whose token was revoked while it waited went on to hang its locks, and answered with a bare 401.

**Cause.** The handler stopped at the first lock's error. The token was checked before the request and after it, and the second check replaced the answer.

**Fix.** The error gives each person's fate. The token is checked just before the locks are hung, and an error that replaces a boarding's answer says that any lock may be on.

**Test.** `boarding_whose_token_is_revoked_while_it_waits_hangs_no_lock`. The first was checked only by the tester's own cases.
