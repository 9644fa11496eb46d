# halts-5: proposals queued at a hub whose voters were all guests

Found by `swarm --unhealed`, seed 510000001360. It was not shown on real processes.

**How it showed.** All were live, and a lockout was pending after two minutes.

**Cause.** Guests were offered twelve proposals at a time, each after 12 s at the front. That is under one a second.

**Fix.** Guests that are most of the weight that signs around a node get its ordinary offers.

**Test.** `a_hub_with_no_vote_passes_proposals_on_as_fast_as_they_come`.
