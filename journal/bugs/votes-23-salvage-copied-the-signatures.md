# votes-23: a damaged archive started 25 s late

**How it showed.** A tester of the outside check planted 1 GiB of past signatures in an archive, the most that is kept, and overwrote one page. The node answered nothing for 27 s and 24 s after its start (real processes, on a loaded machine).

**Cause.** The salvage of a damaged file copied every row, twice, before the node served.

**Fix.** It leaves out the signatures and the note of their extent, on which nothing depends. It still reads past them.

**Test.** `a_salvage_copies_all_but_the_signatures`.

**Cost.** After such damage, that node can't convict by a late second half of an earlier round. The other nodes still can. The damaged file stays on the disk, as before.
