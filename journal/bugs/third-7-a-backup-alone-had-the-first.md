# third-7: the fleet had the repeat, and a backup alone had the first (in part)

**How it showed.** In a cut, a node saved a keyed batch and a later one, and was backed up. Its disk was lost, the client repeated the first batch on a new one, and the backup was then put back.
The repeat's add counted twice, its value stood over the later one, and an element that had been removed came back (O4, O5, O6, O10, K5). A tester found it, on real processes. It is not new.

**Cause.** By reading: [the search for repeats](outside-21-a-repeat-replaces-a-later-reading.md) takes batches only out of this disk's own branch, since it needs their log. Here the repeat is in the other branch,
so it passes for the later write. A backup that has written nothing since takes out nothing, though it has both fingerprints.

**Fix.** The repeat's fingerprint gives its place, and cells name the places of their values and insertions. So a join takes what the repeat left out of the other branch, with no log of it, and the first stands (`replica/pairs.rs`).
The amounts come from this disk's log of the first. A total now says where it began, so that an add which has been deleted is not taken off. A disk that has taken no write joins its branches too, if both have one batch.
The clock says which of the two is the repeat, unless the node knows.

A repeat's insertion stays if it replaced one that the backup never had, which its fingerprint now says.

A tester then found [faults of that](eras-1-faults-of-taking-a-repeat-out-by-its-place.md).

**Tests.** The case `backup_brings_the_first_after_the_fleet_has_the_repeat`, and `a_batch_applies_once_though_only_a_backup_had_it_when_it_was_repeated`. That tells drawn stories with their repeats and without.
406 of 1,000 ended differently before the fix.

**Cost.** A byte or more for each total, and about 14 for a keyed batch that inserts an element again. The formats of a cell and of a fingerprint change.

**What is left.** If the new disk had itself written a key before the repeat replaced or removed that, the write is gone. No branch has it, and its disk is lost. To keep it, each of an author's last 320 keyed batches would have to keep all that it replaced, which can be the whole state.
No fix within an author's room can do so: a disk can't tell which of its batches is a repeat, and 320 states do not fit the room of one. One for small batches alone has not been built.
22 of 100 stories that begin so ended wrongly, where half had: `so_it_does_though_the_repeat_replaced_a_write_of_the_disk_that_took_it` is expected to fail. One of them had been right and is now wrong: the new disk's own backup came later, and could have put such a write back had the two not been joined.
The repeat also stands as before if the two are under different signing keys, since [their fingerprints then differ](observed-35-a-thief-copied-fingerprints.md), and by reading under a retired one.
`a_batch_that_only_a_backup_had_counts_once_though_its_repeat_is_under_a_new_key` is expected to fail. The backup could make the other key's fingerprint from its own log, but that has not been built.
