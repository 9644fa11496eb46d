# rosters-6: a survivor with a gap took none of its history into the new fleet

**How it showed.** The last holder of 130 entries of 256 kept none of them, and `adopt` said nothing. The review of d77cf73 found it.

**Cause.** `inherit` checked the node's own entries as a stranger's, up to a peak. One hash in the gap condemned all that lay under that peak.

**Fix.** The refounding is first known to be of this node's order ([rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md)). So every entry and
hash within it is copied as it is. `adopt` says how many entries it lacks.

**Test.** `a_survivor_with_a_gap_keeps_the_entries_that_it_has`.

**Cost.** None. Entries that no survivor can tie to a peak can be read on their holder, but not proven or passed on.
