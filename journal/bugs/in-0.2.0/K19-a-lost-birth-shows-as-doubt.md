# K19: a lost birth that leaves no gap

**Found by** an independent tester of the bridges, as the rest of [bridges-3](../bridges-3-old-aliases-after-a-missed-birth.md).

**How it showed.** An edge node was configured twice in a row, and the second birth was lost. A gas reading was the rotor's speed, and good, for up to an hour.

**Cause.** Data does not name its birth, and its `seq` is the same after either.

**Fix.** When data first relies on aliases that an unasked birth gave, and that are new, the bridge asks for one more birth. Until that comes the data is `uncertain`, if the edge node has ever answered. Aliases that were seen before need none, or two bridges would answer each other's rebirths for ever.

**Test.** `vouching.lost_birth_behind_one_that_moved_aliases` and `new_aliases_are_confirmed_by_one_birth_and_known_ones_by_none`.

**Cost.** One birth for each change of aliases.

**What is left.** `bridges.sparkplug_lost_birth_that_leaves_no_gap` is still expected to fail. Its edge node never answers, and it sends a birth and a datum just as `control_sparkplug_birth_arrives` does. To doubt the one is to doubt every healthy edge node that takes no commands, for good. The same holds of a birth that is lost behind a confirmed one, or with just so many messages that the count fits: to confirm each datum by a birth would never end.
