# core-6 (operator-3): after a backup was copied over a node's folder, history gave updates twice

**How it showed.** The segments that had closed since the backup stayed. Of 37 adds, that node's history then listed 72 and its trend counted 72, with no gap.
A tester of the core and one of operations each found it.

**Cause.** [observed-13](observed-13-each-place-once.md) told only the log that was put back what those segments had given. The next segment opens with the backup's old
state too, so its catching up was taken for news.

**Fix.** A reader notes a segment that reached further than the next one opens, in its bookmark too, and counts what that gave until an opening has caught up with it.
It no longer passes over segments when a later opening has less than an earlier (`history.rs`, `history/shelf.rs`).

At first it noted one such segment at a time, and a second restore could give updates twice to a query that met over 128 streams. A bookmark now lists them all.

**Tests.** `a_log_that_is_put_back_beside_later_segments_gives_no_update_twice`, `a_log_that_is_put_back_twice_gives_no_update_twice` and
`a_log_that_is_put_back_twice_gives_no_update_twice_of_an_author_that_has_started_often`.

**Cost.** A bookmark has one more field, with a name for each restore that the node has not made up for. Each such segment is read again for each one that opens behind it.
