# plumb-6: current readings stay delayed behind hosts with interests

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on 2ad29efc.

**Promise.** `docs/interests.md`: `delayed` marks a value that is taken on a period, and a node with no interests takes all live.

**How it showed.** In a real chain of six, the first wrote twice a second, and the two or three before the last had interests. The last kept up, but showed every reading as `uncertain`, and `delayed` with a period of 0.
None was good in six minutes, through six rounds of restarts, nor once the writes had stopped. With no interests they were good. So they were on 29d2cc09, where only the host four hops out stayed so. It errs on the safe side.

**Cause**, from reading the code. The cure of [vouch-8](vouch-8-a-second-slow-host.md) puts an author among those that are `waking` once its feed has fetched it. `review_tiers` keeps it there while no route leads to it, and none does to a far author.

**Open.** `interest_chains.current_readings_are_never_good_behind_three_hosts` is expected to fail, and its control passes.

**Two cures failed** on that case, so the cause above is at most a part of it. The first kept a feed's word while a claim is owed, and left `waking` alone. The second also let a far author leave `waking`.
Something else must keep the word alive, perhaps hosts that pass it back and forth as they try each neighbour for a far author. That was not traced. The cure of vouch-8 stays, since its bug showed an old reading as good.
