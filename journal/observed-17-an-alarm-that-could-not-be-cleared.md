# observed-17 (a21): a liar made an alarm impossible to clear (partly open)

**How it showed.** One element, inserted 100,000 times, made `remove` and `delete` answer `full`.

**Cause.** Each insertion takes a tombstone, and nothing bounded another author's.

**Fix.** An author has at most 32 insertions of an element (`state/limits.rs`). A deletion that would need over 32,768 tombstones names whole cells, by a digest of their writes.

A node that itself removes some 45,000 elements which their authors never drop still fills its cell (a21). To evict tombstones would bring back what was
removed from an honest member that is dark, which looks the same.

**Tests.** `a_liars_insertions_do_not_refuse_an_honest_removal_or_deletion`, `a_set_that_is_too_large_for_a_tombstone_each_can_be_deleted_and_stays_deleted`.
`removing_a_liars_elements_one_by_one_does_not_fill_the_removers_cell` is expected to fail.

**Cost.** A write that such a deletion had not seen keeps all its author's insertions.
