# stories-2: a repeat was left out by a reader that lacked its first try

**Found by** drawn stories 1054, 1182, 1256, 3210 and 4151 of `crates/observed`, in a search of 5,000.

**How it showed.** A counter lacked an add that had been saved twice, with no doubt.

**Cause.** A branch that may still be running is left apart, but its repeats are noted at once. The note said only which batch does not count. A reader that had the new disk's snapshot, and not the other, counted neither.

**Fix.** Such a note has the places of both batches beside it (`#pairs`). It takes nothing away at a reader that lacks one of them.

**Test.** `a_repeat_counts_at_a_reader_that_has_yet_to_get_its_first_try`.

**Cost.** About 40 bytes for each such repeat. A node of 0.2.0 has the same digest, and does not heed it.
