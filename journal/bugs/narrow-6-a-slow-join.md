# narrow-6: readers gave up on a join that was only slow (in part)

**How it showed.** An author with 20,000 keys deleted one on an empty disk. Other nodes showed that batch beside the key for up to 38 s, though nobody was cut off (O1, O7). A tester found it, on real processes.

**Cause.** A reader waited some 20 s for the join, however much its author had to fetch first.

**Fix.** It also waits a second for each 8 kB of the two branches while it has a route to their author, and for as long as something more of that author's is on its way, up to four minutes more (`Store::stop_withholding`).

**Test.** `nor_does_any_while_its_author_fetches_a_large_lost_branch_over_a_thin_link`.

**Cost.** If the author never joins them, its second branch shows that much later.

**What is left.** A join that takes longer still is [outside-19](outside-19-a-removal-shows-late.md). A reader that has just started waits only the 20 s, since that wait holds back all its reads, and any liar could make it.
