# paging9-8: under rules 8, a node that was away pages for what has been signed for

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** While a node was down, someone signed for Ada, and later for Bo, who had taken her place. The node came back, and paged until someone signed there.

**Cause.** The node unites the names of the states that it missed, and no one signature has them all.

**Fix.** None yet: it is *open*. The node could keep the digest of each missed state, and drop the names of those that a signature has.

**Tests.** `rules_8_node_that_was_away_stays_quiet_about_what_has_been_signed_for` is expected to fail. It needs the program of 0.4.0.
