# outside-21: a repeat that a new disk takes early can replace a later reading (in part)

**How it showed.** A node saves a register as 1 and then as 2, and loses its disk. Before it has caught up, the first batch is repeated with its key. The register ends as 1, as if that batch had only arrived then.
Likewise for an insertion, a removal or a deletion, and for an add whose counter had been deleted. The fixer of [outside-13](outside-13-a-repeat-across-a-lost-disk.md) found it, by reading.

**Cause.** A node takes writes before it can know its lost ones, and what it writes on its present disk counts as the later.

**Fix.** From the first keyed batch that touches a cell in a start, the node keeps the cell as it was and every op since. When a lost branch has some of those batches, the node folds
the others again and joins that, without the repeats' removals and deletions (`replica/refold.rs`). So a real write before or after the repeat stands.
Until the node has caught up it logs all that, and each segment opens with it. So it outlasts a restart.

That was done only if both batches were under the present key. Now a repeat is taken out whichever keys signed the two, since [a new key signs for the old](a-new-key-signs-for-the-old.md).

**Tests.** `a_repeat_that_was_taken_in_a_cut_replaces_no_later_reading`, `a_repeat_that_was_taken_in_a_cut_undoes_nothing_and_hides_no_write_beside_it`,
`a_repeat_replaces_no_later_reading_though_its_node_restarts_before_it_has_caught_up`, `…_though_its_node_gets_a_new_key_before_it_has_caught_up` and
`a_repeat_undoes_nothing_whichever_key_signed_it_and_the_first`.

**Cost.** Up to 8 MB of memory on a node whose clients use keys, and what earlier starts have left if none of them caught up. The log has a new record, which takes as much until the node has caught up.

**What is left.** All this is for a start's first 30,000 or so keyed readings. The repeat also takes effect as before if another member has meanwhile removed from the cell,
if the node caught up without the lost branch and then restarted, or if several starts have logged over 8 MB. The reason is that of [readings-4](readings-4-a-keyed-add-counted-twice.md).
`a_repeat_replaces_no_later_reading_after_any_number_of_other_keyed_readings_in_the_same_cut` is expected to fail.
