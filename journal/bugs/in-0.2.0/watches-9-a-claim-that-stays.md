# watches-9. With no register, a node that missed the end of a claim kept it for good

Found by an independent tester of the watches, before any release.

**How it showed.** It said `platform_silent` of a live node, and raised the alarm.

**Cause.** A claim stands until its author's next sign, and a node with nothing to say made none.

**Fix.** A member of a trial fleet that has ever made a claim goes on signing, across starts too.

**Test.** `node_that_missed_the_end_of_a_claim_keeps_it`.

**Cost.** One short sign every few seconds from such a member.
