# tally-1: a doubt that no write ends

**Found by** an independent tester of the record of requests, with `tests/record/lives.py` on real processes.

**Promise.** `docs/observed-state.md`: to end a doubt, write the register or element again.

**How it showed.** A platform deleted a key in a cut and was switched off. Its backup stood in, and then the original ran again. It wrote the key three times, and the value was still `in_doubt` and `uncertain`, with no `others`. Elements of sets do the same.

**Cause**, from reading the code. The backup signs in `#met` how much had come of the original's start, which is less than the deletion. The original's next start names the backup's, so that bound limits all its later writes too (`Meetings::leave_open`).
But `note_meeting` signs no bound for a start of the folder's own, so nothing ever covers the deletion. Its trace stays a rival of each new value, and `garbage` keeps it for just that reason.

**Fix.** A start that finds a bound on one of its own folder's signs that all of that is before it.

**Tests.** `copies_and_wrong_clocks.key_stays_in_doubt_at_a_machine_that_its_backup_stood_in_for`, and `an_original_that_runs_again_after_its_backup_ends_doubt_by_writing`.

**Cost.** One fact, once.
