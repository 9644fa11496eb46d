# returns-25: a quick return could hide a fork

**How it showed.** `two_branches_meet_though_one_was_shown_to_an_island_as_a_long_cut_began` failed once returning nodes kept the live rounds, and so signed sooner.

**Cause.** The fleet keeps an absent member's last rounds, to compare with what it recalls. It let them go at the first checkpoint after that member signed again, which could be before the recollection had come.
That is our reading of the code, and the fix made the test pass.

**Fix.** After a long absence they are kept for ten checkpoints more.
