# audit-8: after a second new key, half of a batch showed

**How it showed.** Under its second key a node cleared one alarm and raised another, in one batch in a cut. It then got a third key. Until the second's last snapshot was vouched for, others showed neither alarm, and for good
once that disk was lost. A tester of observed state found it.

**Cause.** The third key left the second's tombstones again, for the first key's writes, and those spread at once.

**Fix.** It leaves none that a key between already has (`replica/writer.rs`).

If the second key took the batch on a new disk, before it had the first key's writes, it had no such tombstones. It now leaves one for former keys with each removal until it has caught up. Where it has no room for that,
the author later puts them in the second key's branch and [countersigns](a-new-key-signs-for-the-old.md) it, so the batch comes whole (`Ours::over`).

**Tests.** `a_batch_shows_whole_after_a_second_new_key`, `so_does_one_that_a_new_disk_took_before_it_had_the_first_keys_writes` and `so_does_one_that_removes_thousands_of_elements`.

**Cost.** Those tombstones stay, as in [outside-22](outside-22-a-removal-across-a-new-key.md).
