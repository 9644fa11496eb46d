# A crew was cleared while its lock was on another part of its string

**Found by** an independent tester of the ledger's rules.

**Seen.** Crew C3 was sent to T041, and Ada's lock was on T040. `clear C3` was final, and took the crew's deadline with it.

**Cause.** A clear looked only at the locks of its own part.

**Fix.** Rules 9 refuse it. Under rules 8 the node refuses to sign it.

**Test.** `no_crew_is_cleared_while_one_of_its_locks_is_on_another_part_of_its_string`.

**Cost.** None.
