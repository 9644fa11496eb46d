# outside-21: a repeat that a new disk takes early can replace a later reading (open)

**How it showed.** A node saves a register as 1 and then as 2, and loses its disk. Before it has caught up, the first batch is repeated with its key. The register ends as 1, as if that batch had only arrived then.
Likewise for an insertion, a removal or a deletion, and for an add whose counter had been deleted. The fixer of [outside-13](outside-13-a-repeat-across-a-lost-disk.md) found it, by reading.

**Cause.** A node takes writes before it can know its lost ones, and what it writes on its present disk counts as the later.

**Fix.** None. Adds can be taken off again, but a cell does not keep the value that a `set` replaced. To let the lost branch win wherever the repeat wrote last would lose any real write that
this disk had saved there before the repeat. The node would have to keep every batch of a start, and fold them again without the repeat. That has not been tried.

**Test.** `a_repeat_that_was_taken_in_a_cut_replaces_no_later_reading`, which is expected to fail.
