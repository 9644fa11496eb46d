# record-4: a mark that was saved on an empty disk never took effect (in part)

**How it showed.** A node on an empty disk answered a mark with 200 before its own state was back. The reading stayed `good` on every node, for good (B22, O10, O19). A tester found it, on real processes.

**Cause.** A mark that finds no value writes nothing, and was not noted as a removal is.

**Fix.** It is now an intent. When another disk's value comes back, and the mark's start began after that was written, the node marks it, if it is still the value that shows (`Writer::mark_again`).

**Tests.** `a_mark_that_finds_no_value_on_an_empty_disk_marks_the_one_that_comes_back`, `but_not_a_later_one_and_not_if_it_is_a_repeat`, and the case `mark_on_an_empty_disk`.

**Cost.** Eight bytes of log for each key that a start marks. History lists such a mark when it was made again.

**What is left.** By reading, the mark is still dropped if the node's clock is behind that value's. The tester also showed that a removal is undone for good if its disk is lost before the branch that it removes from is back.
That is [outside-19](outside-19-a-removal-shows-late.md): every node holds the same bytes in either order. The case `removal_between_two_lost_disks` is expected to fail.
