# After a restart with a backlog, every node thought that the fleet was stuck

**Found by** an independent tester of backlogs, in the simulator (backlog-2).

**How it showed.** Among 480 simulated nodes, nodes were stuck in 68% of their rounds after a restart, and new work waited up to 25 s.

**Cause.** A restart gives every held proposal the same time of arrival. Heads broke that tie by date, and the watch for neglected proposals broke it by origin. So every node watched a proposal that no head would take for minutes.

**Fix.** The tester's: the watch breaks the tie as heads do. The tester saw that end all being stuck among 240 simulated nodes. We did not run that again.

**Test.** `after_a_restart_the_proposal_that_is_watched_is_the_one_that_heads_take_first`.

**Cost.** None.
