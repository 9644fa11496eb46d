# feeds-7: a repeat on a backup from before a new key was carried over (in part)

**How it showed.** Such a backup took a repeat before it had caught up. It replaced what the new key had written since the first, for good. A tester of observed state found it.

**Cause.** The new key's branch could come back first, and what the backup had saved was then [written again](readings-1-a-backups-writes-under-a-later-key.md) under that key. Only the old key's branch showed it to be a repeat.

**Fix.** A node fetches its own branches in the order of their keys (`replica/intake.rs`), and until it has been live it passes over none for want of a vouch.
It takes repeats out of former keys before any write too.

**Tests.** `a_repeat_on_a_backup_from_before_a_new_key_undoes_nothing_that_the_key_wrote`, and the case `repeat_on_a_backup_from_before_a_new_key`.

**Cost.** None.

**What is left.** The same happens if the old key's branch comes later all the same: it has yet to be vouched for, or only a dark node has it. To wait for it would hide the backup's real writes for as long,
and a carried write does not keep what it replaced. `nor_does_it_if_the_old_keys_branch_has_yet_to_be_vouched_for` is expected to fail.
