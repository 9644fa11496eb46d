# restart-2: a node that started afresh lost a NOT isolated that it owed

**Found by** an independent tester of disks, as a lead.

**How it showed.** A node in a cut, with a failed disk, took a NOT isolated and answered `disk_failed`. The disk passed its probes, so the node started afresh, but it refused `owed-retractions.json`. The word was never sent.

**Cause.** That file was the only way from one process to the next.

**Fix.** A node that replaces its own process also hands on what it owes in a file in memory, which stays open across the start.

**Test.** `kept_through_refounding.retraction_is_owed_across_a_start_on_a_disk_that_refuses_it_again`.

**Cost.** One open file. A node that is killed, or whose next start fails, still loses what it has not saved. It never confirmed that.
