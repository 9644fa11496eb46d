# outside-22: a removal under a new key showed beside the element, until the old key's last updates came

**How it showed.** In the case `mix`, with seed 303545994 and 240 s of faults. A node removed an alarm in one of its old key's last four batches, and again under its new key.
Another node lacked those four for over 17 s, and showed the second removal's batch beside the alarm. In the end every value was right. The fixer of outside-19 found it, by that case.

**Cause.** A retired key's last snapshot spreads only once it is vouched for. The second removal found nothing to remove at its author, and so left no tombstone.

**Fix.** While a node holds a snapshot of its own that is not vouched for, and for a minute after, each removal or deletion leaves a tombstone for former keys (`replica/retired.rs`, `update/context.rs`).
Those are never dropped, so it leaves none once it has used half its room, or 1,280 in one set.

**Tests.** `a_removal_under_a_new_key_takes_what_the_old_key_had_removed_unseen` and `a_deletion_under_a_new_key_takes_what_the_old_key_had_deleted_unseen_and_only_until_the_vouch`.
`mix` stayed listed as expected to fail after the fix, unnoticed since it is played only on request. It now holds with that seed. With 988525289 it failed in the same words, but by [outside-26](outside-26-a-reader-that-misses-the-join.md).

**Cost.** About 15 bytes for each element removed in that time, and a key for each deletion, for as long as the new key is in use.

A node that was cut off for longer could still get the new key's removal first. So a removal or deletion now leaves that tombstone for good wherever a former key has a cell:
`a_removal_under_a_new_key_takes_what_the_old_key_had_removed_at_a_node_that_was_away_for_minutes`. Such a set can grow by up to 19 kB.

Past 1,280 tombstones in a set, a removal still leaves one if this disk's notes say that a former key had removed that element, up to 10,240. So does the deletion of a key that a former key had deleted:
`so_it_does_after_any_number_of_other_removals_from_that_set`. Such a set can grow by up to 150 kB.

**What is left.** The same past 1,280 if the disk that made the first removal is lost or restored, or has made 65,536 since, and past 10,240 or half the node's room. The author can't name what it no longer holds, and a reader may be away for any time.
Without a bound every set would grow with age. `and_though_the_disk_that_made_the_first_removal_is_lost` is expected to fail.
What the case `mix` still showed was [observed-29](observed-29-an-old-keys-last-values-came-early.md) and [observed-30](observed-30-reads-opened-before-a-join.md).
