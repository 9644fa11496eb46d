# third-7: the fleet had the repeat, and a backup alone had the first (open)

**How it showed.** In a cut, a node saved a keyed batch and a later one, and was backed up. Its disk was lost, the client repeated the first batch on a new one, and the backup was then put back.
The repeat's add counted twice, its value stood over the later one, and an element that had been removed came back (O4, O5, O6, O10, K5). A tester found it, on real processes. It is not new.

**Cause.** By reading: [the search for repeats](outside-21-a-repeat-replaces-a-later-reading.md) takes batches only out of this disk's own branch, since it needs their log. Here the repeat is in the other branch,
so it passes for the later write. A backup that has written nothing since takes out nothing, though it has both fingerprints.

**Test.** The case `backup_brings_the_first_after_the_fleet_has_the_repeat` is marked as expected to fail.

**Open.** No fix has been tried. The join could take the first batch's adds off this disk's totals, and pass over what the other branch wrote at the place of the repeat's fingerprint.
That changes which of the two stands, on which [replay-8](replay-8-a-backup-took-out-the-first.md)'s fix relies.
