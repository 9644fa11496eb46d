# annex-3: an edge node that loses power for a moment leaves no gap

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between.

**How it showed.** The example's edge node was stopped dead, and started again 20 s later, before the broker had sent its will. Its device's history had no gap.

**Cause**, from reading the code. Since [vouch-5](vouch-5-a-gap-at-a-healthy-rebirth.md), a birth under the same `bdSeq` is taken for an unbroken life. An edge node that does not save that number begins at 0 each time.
At af10e6cf there was a gap, but only of the 15 ms of the new birth.

**Fix.** None yet. Only a birth that was asked for could count as unbroken.

**Test.** `annex_plant_cases.edge_node_that_loses_power_leaves_no_gap`.
