# halts-3: a platform with no weight was never dialed

Found by `swarm --unhealed`, seed 510000001378. It was not shown on real processes.

**How it showed.** Seven members stayed isolated behind a platform that only one vessel could reach.

**Cause.** A node with a quorum drew its probes by weight, and the platform can't call a vessel. Draws by lot also miss any one platform of 30 for a minute or more.

**Fix.** Members with no weight have their share of probes. A node with few links, whose dials fail, tries every platform in turn, one a second.

**What we tried.** Turns for every node failed the mesh's test of even load, by 1%. That test fails on 5 of 12 other seeds with the old draws, and 4 with turns, so it told us nothing. A well-linked node still draws as it did.

**Test.** `so_does_a_vessel_that_is_live_without_it`.
