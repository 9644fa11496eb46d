# watches-6. A lost disk drops its claim

**Found by** an independent tester of the watches and the bar.

**How it showed.** With no register, a turbine is `unknown` for its dead bridge. Its node loses its disk, and it is safe under the same lockout: at
once there, and elsewhere at that node's next sign. In this story 0.2.0 never says `unknown` at all.

**Cause.** Claims come only from the disk's watches, and readers take a sign that lacks one for its end.

**Fix.** That of [oracle-1](oracle-1-a-trial-fleet-forgets-a-claim.md), which is the same fault.

**Test.** `isolation_coverage.lost_disk_forgets_its_claim`.
