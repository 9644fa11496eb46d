# K50: a forked stream went unproven beside a hundred writers

Found by the fixer of [votes-21](../votes-21-a-forker-that-never-fell-quiet.md), which has three cures that failed.

**Cause.** A trace showed that the node with the shorter side answered no probe in 18 s: pushes filled its uplink, and it had a hundred others to answer behind those. Its neighbour took the longer side from elsewhere, and so had nothing to ask it for.

**Fix.** A node that is probed shows the asker one seal at once, ahead of its pushes. It is of an author that is being pushed here, which the asker calls quiet and does not take from here.

**Test.** `so_it_is_though_a_hundred_others_are_writing_too` passes unchanged. `drawn_forks_of_any_lengths_are_proven_once_their_sides_meet` draws sides of 1 to 4,096 batches, up to four nodes apart. Its 60 seeds held before the fix too.

**Cost.** At most 150 bytes and one signature check for each probe. Thin links get none. A simulated vessel on 128 kbit/s missed its three minutes once this was in, and we suspect the seals.
