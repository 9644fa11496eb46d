# feeds-6: history listed no gap behind a backlog, or once a dark author was removed

**How it showed.** A tester of the API had a platform save 7.6 MB at once, and then a reading. Ten seconds later another node's history and trend lacked it and said that nothing was missing (O17).
And the gap of an author that was cut off vanished for good when the stewards removed it.

**Cause.** The fix of [audit-4](audit-4-an-absent-author-left-no-gap.md) took an author as level until its route was lost, and looked only at active members.

**Fix.** An author is no longer level once a neighbour's claim to its updates has been unmet for longer than a push takes. A member that has left has a gap from its last known write to the agreed time at which it left, which the chain of rosters gives (`replica/absences.rs`, `Archive::departures`).

**Tests.** The cases `history_lists_a_gap_behind_a_linked_authors_backlog` and `history_lists_a_gap_until_a_dark_author_was_removed`.

**Cost.** A former member's gap stays, though it may have written nothing. A query waits up to 3 s while a wanted author's updates are overdue.
