# gauge-12: an older repeat in a backup's log kept a newer one from being taken out

**How it showed.** A backup from before a new key took a repeated removal. An element that the new key had inserted after the first was then gone for good (O6, O10). A tester's drawn story found it, on real processes.

**Cause.** The backup's log also had a repeat from long before. The search [makes a join again](replay-5-repeats-from-both-sides-of-a-new-key.md) only for a branch that had heard of no repeat, and the lost one had heard of that one.
So the set could not be followed, and the new repeat's intent stayed.

**Fix.** A branch is another disk's if there is any repeat that it has not heard of.

**Test.** `a_removal_that_is_repeated_on_a_backup_spares_a_later_insertion_though_its_log_has_an_older_repeat`.

**Cost.** None.
