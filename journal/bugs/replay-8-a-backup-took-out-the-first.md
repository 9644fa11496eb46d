# replay-8: a backup took out the first batch, after another disk had taken out its repeat

**How it showed.** A batch was saved, and backed up. A new disk repeated it, and rightly took the repeat out. The backup was then put back, and the batch was gone from every node.
A tester of [the search for repeats](outside-21-a-repeat-replaces-a-later-reading.md) found it. It had held before that.

**Cause.** A join kept the fingerprints of both, and a backup that had one of them took its own for the repeat.

**Fix.** A join keeps only the fingerprint of the batch that stands. A backup takes out a batch that the lost branch has heard of only if its fingerprint has given way so (`state/fingerprints.rs`, `replica/store.rs`).

**Tests.** `a_backup_that_has_the_first_does_not_take_that_out_too`. The drawn stories of repeats now end by putting back the first disk.

**Cost.** None.
