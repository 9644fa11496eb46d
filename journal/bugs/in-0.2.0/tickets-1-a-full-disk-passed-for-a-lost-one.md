# tickets-1: a full disk passed for a lost one

Found by an independent tester of the promises: four batches got `outcome_unknown` after a kill on a full disk. That run was not repeated, so these are the causes that we could find.

**Cause.** The memory of keys goes on only if the log's last start is the last in `starts.json`. On a full disk either write can fail alone, and the next start then took the log for another disk's.

**Fix.** A start is listed only once the log has it, and before anything is confirmed. And it is enough that the log has the last listed start, though later ones follow it. Each segment opens with both.

**Test.** `a_ticket_outlasts_starts_that_could_not_be_listed_but_not_another_disk`, and `a_ticket_outlasts_a_start_on_a_full_disk` on a real process. Only the first was seen to fail without the fix.

**Cost.** A start's first write waits for the list's flush.
