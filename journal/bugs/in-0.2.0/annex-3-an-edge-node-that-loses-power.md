# annex-3: an edge node that loses power for a moment leaves no gap

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between.

**How it showed.** The example's edge node was stopped dead, and started again 20 s later, before the broker had sent its will. Its device's history had no gap.

**Cause.** Since [vouch-5](vouch-5-a-gap-at-a-healthy-rebirth.md), a birth under the same `bdSeq` is taken for an unbroken life. An edge node that does not save that number begins at 0 each time.
At af10e6cf there was a gap, but only of the 15 ms of the new birth.

**Fix.** A `bdSeq` of 0 or 1, or none, shows nothing by being the same. Such a birth is unbroken only within 5 s of a command that asked for it, the bridge's or another host's. A higher number was counted up to, so a new connection would have the next.

**Cost.** An edge node on its first connection that is born again unasked, or answers late, leaves a gap from its last readings.

**Test.** `plant_backlogs.edge_node_that_loses_power_leaves_no_gap` and `a_birth_under_a_first_number_goes_on_with_the_last_only_if_it_was_asked_for`.
