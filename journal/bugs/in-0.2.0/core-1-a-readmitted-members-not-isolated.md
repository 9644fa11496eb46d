# core-1: a readmitted member's NOT isolated was dropped by every peer

**Found by** an independent tester of the core.

**How it showed.** A member that had forked a proposal was readmitted with weight 0. Its NOT isolated was pending for minutes.

**Cause.** Its share was forfeit for ten minutes whatever its key, and an author with no share had no way into a pool.

**Fix.** A new key lifts the forfeit. And each author has two places for overdue retractions, whatever its share. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `not_isolated_from_a_readmitted_member`, and `an_author_with_no_share_has_a_few_places_for_retractions_which_turn_over`.

**Cost.** A flooder gets a trickle of retractions ordered, two at a time from each pool.
