# outside-13: a repeat with its key applied twice after an old or empty disk

**How it showed.** A node came back on an old or empty disk, and caught up. A repeated `add` of 5 then made 10. A repeated dispatch that had been cleared was granted again,
and a repeated lockout got 409 while the client's own was in force. The outside check found it.

**Cause.** Idempotency keys were kept on the node's disk alone, so catching up did not bring them back.

**Fix, for decisions.** A hash of the key is signed into the proposal. A node notes the key of each of its own entries as its archive gets them, and also looks in the ledger and among
the pending proposals that neighbours have brought. So a repeat gets the record of the first. Before it has caught up it still takes proposals, so the ledger keeps the fleet's last 4,096 keys
and 16 earlier ones of each member, and refuses whichever comes second as `repeated`. What a retired key signed bars only the very decision that it was granted, or its thief could stop the new key's proposals.

An id that followed from the key would have spared the second entry. But once the ledger had forgotten the key, a liar could have had one id granted twice.

**Fix, for updates.** A batch with a key sets a hidden register of its author's to a fingerprint of the key and the updates. There are 256 for batches that add, and 64 for others, used in turn.
They come back with the lost branch, and the node then knows the repeat. It also notes what the first 256 kB of each start's keyed batches add. If a branch that comes back has one of
those too, the node takes its own adds off again, just before it joins the two.

**Tests.** The case `retries_across_lost_disks`, `a_repeat_with_its_key_gives_the_same_decision_on_an_empty_disk`, `a_repeat_that_an_old_disk_takes_in_a_cut_is_refused_by_the_order`,
and the files `repeats.rs` among the tests of the ledger and of replication.

**Cost.** The formats of a proposal, the ledger and the observed log change. A key adds 16 bytes to a proposal and about 14 to a batch. The ledger grows by up to 170 kB at 480, and an author's state by up to 320 cells.
A repeat is 503 `history_missing` while the first is being fetched.

**What is left.** Memory is bounded. For decisions [that is mended](outside-23-an-old-repeat-on-a-new-disk.md). A batch can still apply twice, if its fingerprint has been
replaced. [A new key meanwhile](a-new-key-signs-for-the-old.md) no longer matters.
To know every key that a disk remembers, each node would keep 16,384 fingerprints of each author, 160 MB at 480.
`a_repeat_counts_once_on_a_new_disk_though_it_is_over_256_batches_old` is expected to fail. See also [readings-4](readings-4-a-keyed-add-counted-twice.md) and [outside-21](outside-21-a-repeat-replaces-a-later-reading.md).

**Tried.** With 16,384 fingerprints of batches that add, the first of those tests passes. In the replicas' test network an author's state then takes 387 kB more. If all 480 sent such batches, an empty disk would fetch 186 MB,
which is over twelve minutes at 2 Mbit/s, where its reads must open in five. So that was undone.

**The disk that took the repeat is lost too.** Until a node has caught up, and for a new disk's first 256 batches, a fingerprint now has its batch's adds beside it, if they are to 64 keys or fewer.
Any later disk that finds one batch in two branches then [takes the second out](third-7-a-backup-alone-had-the-first.md). `a_repeat_counts_once_though_the_disk_that_took_it_is_lost_too` passes, and so does
`a_batch_applies_once_though_the_disks_of_the_first_and_of_the_repeat_are_both_lost`, on 400 drawn stories. It costs about 16 bytes for each such add, until the register is used again. The adds of a larger or later repeat still count twice:
`a_large_repeat_counts_once_though_the_disk_that_took_it_is_lost_too` is expected to fail.
