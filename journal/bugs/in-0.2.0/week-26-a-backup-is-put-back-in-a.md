# week-26

Found by an independent tester of a first week by the manual.

**How it showed.** Putting a backup back in a fleet of three halts it, and `doctor` says to wait two minutes.

**Cause**, from reading the code of 0.2.0. a copy never takes the roll call, so by safety.md §8 it never comes back. cli/doctor.rs:293 is the last resort of `reach`, and does not look at who is voting. cli/backup.rs:54 gives its advice whatever the weights.

**Fix.** Where every member is needed for a quorum, an old disk resumes once all the others have answered it from sound disks. Elsewhere, if the others are no quorum, `doctor` says that waiting will not help.
It costs a promise's edge: an event that reached no member is signed afresh. See [the lives of a folder](../../design/the-lives-of-a-folder.md), and the simulator's `small_fleets`.

**Test.** `week_cases.a_backup_is_put_back_in_a_fleet_of_three`.
