# gauge-10: on a backup, a restart between two lost branches brought back an old repeat

**How it showed.** Two keyed batches were repeated on a backup. The first of one came back, the node restarted, and then came the other's. The older repeat's value stood over two later ones (O4, O10).
A tester found it, on real processes. It was a hole in the fix of [replay-5](replay-5-repeats-from-both-sides-of-a-new-key.md).

**Cause.** After a restart a repeat that has been taken out is known by its first's fingerprint, if that is another disk's. That went by its stream, and a backup of a running node has the beginning of the very stream that the first was then written in.

**Fix.** A fingerprint is also another disk's if it came back with a branch, and is not at the place of the batch that is being folded (`Store::firsts_in`).

**Test.** `a_restart_between_two_branches_brings_back_no_repeat_on_a_backup`.

**Cost.** None.
