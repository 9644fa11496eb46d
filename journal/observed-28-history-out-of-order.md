# observed-28: after a new key, history can be out of its author's order (in part)

**How it showed.** A node lists an add under its author's new key before one under the old key. Each is there once, with its right time. A tester of the core found it.

**Cause.** History is read in the order in which it reached the node, and a retired key's last updates wait for their vouch. A lost disk's branch can come late in the same way.

**Fix.** A client's query reads the segments once for each of an author's keys, the oldest first, and its `next` says which (`history::page_by`). A trend needs no order, and reads them once.

**Test.** `history_is_in_its_authors_order_across_a_new_key`.

**Cost.** Each key adds a search through the segments' openings, and a page that may be empty. For a `fleet/` key it can add a reading of all the segments in the span.

**What is left.** A lost disk's branch is listed where it reached the node, and what a backup wrote under a retired key is listed with that key's. Only the disk that came later knows the order,
and it may be lost too. To sort by the clock would misplace the updates of every author whose clock is put right, which are in order now.
`history_is_in_its_authors_order_across_a_lost_disk` is expected to fail.

No fix is possible until the author has joined the two, or at all if it never does: a reader holds [the same bytes in either order](outside-19-a-removal-shows-late.md). From then on the join could say the order,
and history could read the segments once for each disk. A join that came between two pages would then move what had been given. That has not been built.
