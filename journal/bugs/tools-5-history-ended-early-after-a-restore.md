# tools-5: history ended early, with no gap, if its node was restored between two pages

**How it showed.** A tester of the tools read the first page of 40,000 adds, put the node back from a backup, and asked for `next`. That was an empty last page, after 8,883 (O17).
With a lost disk in place of the backup, and an author that had started 135 times, 2,986 were given twice.

**Cause.** The restored log had an earlier name than the bookmark's segment, so no segment was left to read. And past 128 streams a bookmark counts the items of one segment, which means nothing on another disk.

**Fix.** If no segment is as late as the bookmark's, reading goes on from the first, since the bookmark says what has been given ([core-12](core-12-a-segment-expired-between-two-pages.md)).
A `next` also names the start that gave it. Another start first waits for its flush and lists absent authors, as for a first page, and refuses a bookmark that only counts.

**Tests.** `history_goes_on_after_its_node_is_put_back_to_before_the_bookmarks_segment`, and the cases `history_goes_on_after_its_node_is_restored_between_two_pages` and `history_of_many_streams_gives_nothing_twice_across_a_lost_disk`.

**Cost.** `next` is some 20 characters longer. A query that has met over 128 streams gets 400 after its node's restart, and must begin again.
