# observed-17 (a21): a liar made an alarm impossible to clear (partly open)

**How it showed.** One element, inserted 100,000 times, made `remove` and `delete` answer `full`. The review of d77cf73 found it.

**Cause.** Each insertion takes a tombstone, and nothing bounded another author's.

**Fix.** An author has at most 32 insertions of an element (`state/limits.rs`). A deletion that would need over 20,480 tombstones names whole cells, by a digest of their writes.

A node that had removed some 45,000 of a liar's elements still filled its cell (a21). It could then clear no honest member's alarm there, and raise none of its own.
So tombstones now leave room for the node's own elements, and the last 4,096 are shared out equally among the members whose writes they name (`state/usage.rs`).

**Still open.** Past that, a removal of the liar's own elements is refused, and so is one of an element that it has inserted too. The set can be deleted.
A node must remember which elements it has removed for as long as their authors keep them, and liars together can keep more than any cell holds. To evict tombstones would bring back what was
removed from an honest member that is dark, which looks the same.

**Tests.** `a_liars_insertions_do_not_refuse_an_honest_removal_or_deletion`, `a_set_that_is_too_large_for_a_tombstone_each_can_be_deleted_and_stays_deleted`,
`a_liar_whose_elements_fill_the_removers_cell_keeps_no_other_alarm_from_being_raised_or_cleared`.
`removing_a_liars_elements_one_by_one_does_not_fill_the_removers_cell` is expected to fail.

**Cost.** A write that such a deletion had not seen keeps all its author's insertions. Removals from dark members are refused after 20,480 and not 45,000.
In a fleet of 480, each member's part of the rest is eight, until it has dropped those.
