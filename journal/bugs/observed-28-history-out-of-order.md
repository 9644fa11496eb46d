# observed-28: after a new key, history can be out of its author's order (in part)

**How it showed.** A node lists an add under its author's new key before one under the old key. Each is there once, with its right time. A tester of the core found it.

**Cause.** History is read in the order in which it reached the node, and a retired key's last updates wait for their vouch. A lost disk's branch can come late in the same way.

**Fix.** A client's query reads the segments once for each of an author's keys, the oldest first, and its `next` says which (`history::page_by`). A trend needs no order, and reads them once.

**Test.** `history_is_in_its_authors_order_across_a_new_key`.

**Cost.** Each key adds a search through the segments' openings, and a page that may be empty. For a `fleet/` key it can add a reading of all the segments in the span.

**A lost disk.** A join now says which of its streams came after the branch that it takes in, in a hidden register of *eras* (`state/eras.rs`). A query reads the segments once for each era too.
Its `next` holds a digest of each author's eras. If a join changes those between two pages, the rest of that author's updates are listed as a gap. A query that began before an author's first join goes on as before.
The tests are `history_is_in_its_authors_order_across_a_lost_disk` and `a_join_between_two_pages_gives_nothing_twice_and_passes_over_nothing_in_silence`. Each era costs what a key does, up to eight for a key, and a gap that spans two is listed as two.

**What is left.** No fix is possible until the author has joined the two, or at all if it never does: a reader holds [the same bytes in either order](outside-19-a-removal-shows-late.md). `so_it_is_though_their_author_never_joins_them` is expected to fail.
Nor does a join know the order of two disks that are both lost, or of a backup and the disk that was used in its place. Those are listed where they reached the node, and so are the disks of a `fleet/` key's authors past the first 64 that have eras.
What a backup wrote under a retired key is listed with that key's. To sort by the clock would misplace the updates of every author whose clock is put right, which are in order now.
