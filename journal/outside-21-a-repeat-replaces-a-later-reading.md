# outside-21: a repeat that a new disk takes early can replace a later reading (in part)

**How it showed.** A node saves a register as 1 and then as 2, and loses its disk. Before it has caught up, the first batch is repeated with its key. The register ends as 1, as if that batch had only arrived then.
Likewise for an insertion, a removal or a deletion, and for an add whose counter had been deleted. The fixer of [outside-13](outside-13-a-repeat-across-a-lost-disk.md) found it, by reading.

**Cause.** A node takes writes before it can know its lost ones, and what it writes on its present disk counts as the later.

**Fix.** From the first keyed batch that touches a cell in a start, the node keeps the cell as it was and every op since. When a lost branch has some of those batches, the node folds
the others again and joins that, without the repeats' removals and deletions (`replica/refold.rs`). So a real write before or after the repeat stands.

**Tests.** `a_repeat_that_was_taken_in_a_cut_replaces_no_later_reading` and `a_repeat_that_was_taken_in_a_cut_undoes_nothing_and_hides_no_write_beside_it`.

**Cost.** Up to 8 MB of memory on a node whose clients use keys.

**What is left.** All this is in memory, for a start's first 30,000 or so keyed readings. The repeat takes effect as before if the node restarts before the lost branch is back, if that is a former key's,
or if another member has meanwhile removed from the cell. `a_repeat_replaces_no_later_reading_though_its_node_restarts_before_it_has_caught_up` is expected to fail.
To log it would take a record with whole cells, which each segment must open with.
