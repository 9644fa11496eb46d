# vouch-4: an outage had no gap until it ended

**Found by** whoever mended [recall-3](recall-3-no-gap-for-a-span-that-ends-in-an-outage.md).

**How it showed.** With the broker or an edge node dead, a value was stale, and its history and an export listed no gap.

**Cause.** Only the update that ended an outage gave its gap.

**Fix.** Coverage has an open gap from the last reading of any wanted key that is marked stale, or whose session its author no longer lists.

**Test.** `vouching.outage_of_a_broker_that_has_yet_to_end` and `outage_of_an_edge_node_that_has_yet_to_end`. The oracle now demands it after each episode.

**Cost.** An export has an open gap for as long as one of its keys is of a retired sensor. Deleting that key ends it.
