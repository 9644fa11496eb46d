# observed-21: a tombstone that readers ignore made an alarm impossible to clear

**How it showed.** `remove` and `delete` were saved, and the alarm stayed on every node. One snapshot did it for good: a liar's own, or a thief's
under a retired key against an honest member's alarm. Who found it was not recorded.

**Cause.** A writer left no tombstone for a write that already had one. But readers ignore an earlier key's tombstone for a later key's write, and
drop an author's tombstones for its own writes when they join its branches.

**Fix.** A writer relies only on a tombstone that someone other than the write's author has left. Readers heed all of those.

**Tests.** `a_retired_keys_tombstone_does_not_make_its_successors_alarm_impossible_to_clear`, `a_liars_tombstone_for_its_own_alarm_does_not_make_that_impossible_to_clear`.

**Cost.** One more tombstone where a member has taken away what its former key wrote to a `fleet/` key, and another then does the same.
