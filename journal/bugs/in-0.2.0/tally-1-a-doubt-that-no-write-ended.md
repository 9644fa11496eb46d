# tally-1: a key stayed in doubt however often it was written

**Found by** an independent tester of observed state and history.

**How it showed.** A platform deleted a key in a cut and was switched off. Its backup stood in, and then the original ran again. Each new value of that key was `in_doubt`.

**Cause.** The backup signed how much it had of the original's start. That left the rest in no order with all that followed the backup, and the original signed no such bound for a start of its own folder.

**Fix.** A start that finds a bound on one of its own folder's signs that all of that is before it.

**Tests.** `tally_cases.key_stays_in_doubt_at_a_machine_that_its_backup_stood_in_for`, and `an_original_that_runs_again_after_its_backup_ends_doubt_by_writing`.

**Cost.** One fact, once.
