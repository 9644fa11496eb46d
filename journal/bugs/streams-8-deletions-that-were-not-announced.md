# streams-8: a subscriber was never told of 10,001 deletions

**How it showed.** An author on an old disk deleted keys and compacted them away. Subscribers elsewhere kept them. The review of d77cf73 found it.

**Cause.** Only the keys of the branch that came were announced, and it no longer had these.

**Fix.** When a branch comes or goes beside others, other than by a run, the keys of all of them are announced.

**Tests.** `a_subscriber_hears_of_deletions_that_an_old_disk_has_compacted_away`, and the case `deletions_unannounced_after_a_restore`.

**Cost.** While an author has several branches, subscribers get values that have not changed, or `lagged`.
