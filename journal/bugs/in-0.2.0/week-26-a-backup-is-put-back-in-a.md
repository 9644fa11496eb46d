# week-26

Found by an independent tester of a first week by the manual.

**How it showed.** Putting a backup back in a fleet of three halts it, and `doctor` says to wait two minutes.

**Cause**, from reading the code of 0.2.0. a copy never takes the roll call, so by safety.md §8 it never comes back. cli/doctor.rs:293 is the last resort of `reach`, and does not look at who is voting. cli/backup.rs:54 gives its advice whatever the weights.

**Fix.** `doctor` says that waiting will not help, and what will. The guide and the known issues say so too. **The halt stays**: [a cure was built and undone](../../design/the-lives-of-a-folder.md#a-lost-disk-among-three).

**Tests.** `first_week.a_backup_is_put_back_in_a_fleet_of_three` for `doctor`. `first_week.fleet_of_three_goes_on_after_a_backup_is_put_back` shows the halt, and is expected to fail.
