# third-6: a mark took away the unit that its own author had given (partly open)

**How it showed.** One member gave a `fleet/` reading MW and an age limit, while another set a bare value in a cut. The second lost its disk and set another, while the first marked the key bad.
It then had no unit, and never turned stale (O19). A tester found it, on real processes. It is new with the fix of [edges-30](edges-30-a-moved-mark-kept-its-unit.md).

**Cause.** The mark replaced its author's cell, the only one that had the unit. The write that it copied had gone, so it no longer counted for units.

**Fix.** Such a mark still has the words that its own author gave, and ranks last. It has none if another member holds a tombstone for a write of that author's,
since the value that it replaced may have been deleted (`Gone::words_of`).

**Tests.** The case `mark_by_the_member_that_gave_the_unit`, and `a_mark_keeps_the_unit_that_its_own_author_gave`. `but_not_one_that_was_deleted_meanwhile` guards the other side.

**Cost.** None.

**A second fix.** A cell has one value, so a mark of another member's value replaced its own author's earlier one. If a deletion had seen only the marked value, the key was then gone.
A node whose own value still stands, though a later one hides it, now marks its own. Readers move that mark to the later value for as long as there is one, as they do any mark (`replica/marks.rs`). History lists it as a `set` of the node's own value.
Drawn stories then showed that a mark of a replaced value outlived the deletion of the next, if that was marked too. It no longer does (`Gone::among`).

`a_mark_keeps_its_own_authors_value_from_a_deletion_that_had_not_seen_that` shows the first. `marks_in_cuts_change_no_value_and_no_word` tells drawn stories with their marks and without: 7 of 400 ended differently, and none does now.

**A third fix.** With lost disks among them, 2 of 400 ended with another unit or age limit. In one, a mark's cell kept the age limit of a deleted value through its next write, since no op can take one away.
Such a write now clears the cell first. The test is `nor_do_they_around_lost_disks`.

**Open.** In the other, two disks are lost before any join, and the reading has a deleted value's unit with the marks or without. They change only which. No fix of that has been built: `nor_around_two_that_are_lost_before_any_join` is expected to fail.
The second fix also had [a fault under a fast clock](eras-1-faults-of-taking-a-repeat-out-by-its-place.md).
