# audit-8: after a second new key, half of a batch showed (in part)

**How it showed.** Under its second key a node cleared one alarm and raised another, in one batch in a cut. It then got a third key. Until the second's last snapshot was vouched for, others showed neither alarm, and for good
once that disk was lost. A tester of observed state found it.

**Cause.** The third key left the second's tombstones again, for the first key's writes, and those spread at once.

**Fix.** It leaves none that a key between already has (`replica/writer.rs`).

**Test.** `a_batch_shows_whole_after_a_second_new_key`.

**Cost.** None.

**What is left.** If the second key took the batch on a new disk, before it had the first key's writes, only the third can leave their tombstones. They can still come before the rest of the batch.
To put them in the second key's branch and [countersign](a-new-key-signs-for-the-old.md) that would mend it, and has not been built. `so_does_one_that_a_new_disk_took_before_it_had_the_first_keys_writes` is expected to fail.
