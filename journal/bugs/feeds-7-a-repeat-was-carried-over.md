# feeds-7: a repeat on a backup from before a new key was carried over

**How it showed.** Such a backup took a repeat before it had caught up. It replaced what the new key had written since the first, for good. A tester of observed state found it.

**Cause.** The new key's branch could come back first, and what the backup had saved was then [written again](readings-1-a-backups-writes-under-a-later-key.md) under that key. Only the old key's branch showed it to be a repeat.

**Fix.** A node fetches its own branches in the order of their keys (`replica/intake.rs`), and until it has been live it passes over none for want of a vouch.
It takes repeats out of former keys before any write too.

**Tests.** `a_repeat_on_a_backup_from_before_a_new_key_undoes_nothing_that_the_key_wrote`, and the case `repeat_on_a_backup_from_before_a_new_key`.

**Cost.** None.

**A second fix.** The same happened if the old key's branch came later all the same: it had yet to be vouched for, or only a dark node had it. To wait for it would hide the backup's real writes for as long.
So a new key's first batch now carries the last fingerprints of the key before. A backup that finds one of its own batches among them carries over only what it wrote beside that (`Writer::hold_back_repeats`).
The repeat itself stays under the old key until its first has come, since that may have been lost. The test is `nor_does_it_if_the_old_keys_branch_has_yet_to_be_vouched_for`.

That costs up to 16 kB of state for each new key of a node whose clients use idempotency keys.

**A third fix.** A backup that was two keys behind did the same if both their branches were late, since the present key carried only the fingerprints of the key before. It now carries those of all former keys, the latest
first, up to 2,560 in 128 kB. The test is `a_repeat_on_a_backup_that_is_several_keys_behind_replaces_no_later_reading`.

**What is left.** The same if the new key wrote before it had the first itself: `nor_does_it_if_that_was_written_before_the_first_was_back` is expected to fail. Its branch then says nothing of the first, so the backup
could only wait for a branch that may never come. By reading, so it is too past those 2,560.
