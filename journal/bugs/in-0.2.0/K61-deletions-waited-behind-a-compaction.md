# K61: deletions waited behind a compaction

Found by an independent tester of observed state, as entries-3.

**How it showed.** One member added `fleet/` keys in lots of 5,000, and another deleted each lot. Near the fortieth the first got 409 `full`, in one run of six.

**Cause.** Traced among simulated replicas. The deleter compacted as soon as 10,000 of its keys were void, though over 100,000 still held tombstones. That moved every slot, so the adder fetched all its pages again, and got no deletion meanwhile.
It was one or two lots behind until the 26th, and 19 behind at the 45th. And it gave a final refusal while it knew that it was behind.

**Fix.** An author compacts once three quarters of what it has is void, or it needs the room. A node that has `fleet/` keys and is fetching answers 503 `not_current` in the place of `full`, for two minutes at most, so a bridge keeps its batch.

**Test.** `deletions_keep_up_with_the_jobs_that_another_member_adds` and `a_node_that_is_fetching_deletions_does_not_say_that_it_is_full`. The case `entries.jobs_that_one_member_adds_and_another_deletes` is back in the default run, unchanged.

**Cost.** Deleted keys keep their slots for longer, within the same quota. A node that is truly full may say so two minutes later.
