# halts-3: a platform with no weight was never dialed

Found by `swarm --unhealed`, seed 510000001378. It was not shown on real processes.

**How it showed.** Seven members stayed isolated behind a platform that only one vessel could reach.

**Cause.** A node with a quorum drew its probes by weight, and the platform can't call a vessel.

**Fix.** Each platform with no weight has a turn beside the draws, as often as one of average weight is drawn. It is dialed only if there is no route to it.

**What we tried.** A node with few links, whose dials fail, tried every platform in turn, one a second. That changed what nodes send after any failed dial, and was undone.

**Test.** `so_does_a_vessel_that_is_live_without_it`.

**Cost and limit.** A dark platform with no weight is dialed like any other. One node takes 2 s for each platform of the roster to come to it, which is 14 minutes among 420.
