# core-1: the history of a deleted `fleet/` key was empty, with no gap

**How it showed.** A node was cut off while another wrote a shared key, deleted it, and then compacted its keys or joined a lost branch. The first
then gave no updates and no gap for that key, in history and in trends, for good. A tester of the core found it.

**Cause.** Most authors never write a given shared key, so one with no cell for it before a jump or after was taken not to have. But compacting and joining
drop the cells of deleted keys.

**Fix.** Every join, and every compaction that drops a shared key, adds at least a millisecond to how far the author's clock is said to have gone back. That is signed
with each snapshot. Where it has grown across a jump, a shared key with no cell has a gap (`history/scan.rs`).

**Tests.** `a_shared_key_that_was_deleted_and_compacted_away_in_a_cut_leaves_a_gap` and `a_shared_key_that_was_deleted_and_left_out_of_a_join_in_a_cut_leaves_a_gap`.

**Cost.** After such a jump, or one in which its clock went back, an author is asked about shared keys that it never wrote. If it is out of reach, a gap is listed.
