# eras-7 to eras-9: three more ways in which a repeat on a backup lost a write (in part)

**How it showed.** A tester found them, on real processes. 7 and 9 were new with the fixes of [outside-21](outside-21-a-repeat-replaces-a-later-reading.md) and [third-7](third-7-a-backup-alone-had-the-first.md).

- **7.** A backup from before a new key lost an insertion between two repeated removals.
- **8.** On such a backup, a repeat of the new key's batch took three saved writes, and a unit.
- **9.** A disk with a slow clock took out its repeat, and a backup took out the first. The add and the insertion were lost.

**Cause.** An insertion that had been put back once kept that tag, which nothing carries over a later key (7). The old key's join had dropped the keys that the repeat deleted, and had given its cell the unit (8).
The disk that took a repeat knows that it was the second, and a backup has only the clock (9).

**Fix.** Only a repeat's own tag is kept (7). A dropped key is put back (8). A backup that has taken no write takes out no batch of its own, as before (9).

**Tests.** The cases `an_insertion_between_two_repeated_removals` and `a_backup_after_a_disk_with_a_slow_clock`.

**Cost.** None.

**What is left.** The unit of 8 is still lost, and no fix of that has been tried: `a_repeat_of_the_new_keys_batch_on_an_earlier_backup` is expected to fail.
So is `and_one_that_writes_after_such_a_disk`: if the backup of 9 takes a write, the batch is lost as it always was. By reading, it is now lost too if the slow disk's own backup, or a third disk, meets the first alone while the slow disk's join is on a dark node.
That needs a wrong clock and a dark holder beside the faults of third-7, so that fix stays. A join that saw both of a pair gone could put one back. That has not been built.
