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

**The unit of 8** had been joined to the repeat's cell, and went with it. [Joins are now made again](replay-5-repeats-from-both-sides-of-a-new-key.md). The case is `a_repeat_of_the_new_keys_batch_on_an_earlier_backup`.

**The rest of 9.** If the backup took a write, the batch was still lost. No rule can make the two disks agree, since only one knows the order. But their join can see that each has the fingerprint of a batch which the other
has taken out. It now keeps one of the two (`pairs::uncross`), and a disk that has taken no write joins such branches too. The tests are the case `and_one_that_writes_after_such_a_disk`, and
`a_batch_stands_though_one_disk_took_out_its_repeat_and_another_its_first`, of whose stories 51 in 60 ended wrongly, and none of 300 does now.

A total that had grown since could then lack the batch's add, if that batch added to over 64 keys and its fingerprint so had no amounts. They are now read from this disk's log too: `it_counts_once_however_many_keys_it_adds_to`.

**What is left.** No disk has those amounts if the backup is lost as well: `so_it_does_though_the_backup_is_lost_too` is expected to fail. And a reader that joins the two branches itself shows neither batch until their author has joined them:
so is `a_batch_that_each_of_two_disks_took_for_a_repeat_shows_while_its_author_is_away`. Readers join cell by cell, and would have to compare both branches' fingerprints for each read. That has not been built.
