# halts-6: a quorum of one outran the rest

Found by `swarm --unhealed`, seed 510000002048. It was not shown on real processes.

**How it showed.** It made some 15 rounds a second. Members three hops away jumped from one certificate to the next, and were never live.

**Cause.** The rest between rounds is the period less the time that beats are expected to travel. A quorum that waits for no satellite took that off all the same.

**Fix.** After twelve rounds that were quicker than a hop, each takes the whole period.

**Test.** `a_quorum_of_one_guest_keeps_the_pace_of_any_other`.
