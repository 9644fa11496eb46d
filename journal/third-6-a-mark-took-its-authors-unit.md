# third-6: a mark took away the unit that its own author had given (partly open)

**How it showed.** One member gave a `fleet/` reading MW and an age limit, while another set a bare value in a cut. The second lost its disk and set another, while the first marked the key bad.
It then had no unit, and never turned stale (O19). A tester found it, on real processes. It is new with the fix of [edges-30](edges-30-a-moved-mark-kept-its-unit.md).

**Cause.** The mark replaced its author's cell, the only one that had the unit. The write that it copied had gone, so it no longer counted for units.

**Fix.** Such a mark still has the words that its own author gave, and ranks last. It has none if another member holds a tombstone for a write of that author's,
since the value that it replaced may have been deleted (`Gone::words_of`).

**Tests.** The case `mark_by_the_member_that_gave_the_unit`, and `a_mark_keeps_the_unit_that_its_own_author_gave`. `but_not_one_that_was_deleted_meanwhile` guards the other side.

**Cost.** None.

**Open.** A cell has one value, so the one that a mark replaces is not kept. If a deletion had seen the marked value and not that one, the key is gone, where without the mark it would show the earlier value.
Random stories, each played with its marks and without, showed that, with this fix and without it. `a_mark_keeps_its_own_authors_value_from_a_deletion_that_had_not_seen_that` is marked as expected to fail.
By reading, the unit is still lost where the tombstone is for an older write, and a mark has the unit that it copied if both members gave one. No fix of these has been tried.
The tester's random stories also had a deleted unit come back after a mark, a deletion and a lost disk. That has no test yet.
