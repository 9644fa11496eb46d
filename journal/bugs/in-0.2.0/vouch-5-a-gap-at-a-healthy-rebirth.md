# vouch-5: a healthy rebirth left a gap, and a new connection none

**Found by** an independent tester of the bridges, as a lead.

**How it showed.** After a rebirth with nothing lost, a device's history had a gap. After a birth under a new `bdSeq` with no will, the edge node's own had none.

**Cause.** Every birth marked all its keys stale. That made a gap or not by whether the mark and the next reading shared a batch.

**Fix.** A birth under the same `bdSeq` marks only what is not said again within 2 s. Marks for a true loss are a batch of their own.

**Test.** `vouching.healthy_rebirth_leaves_no_gap` and `birth_on_a_new_connection_leaves_a_gap_with_no_will`.

**Cost.** A metric that a rebirth leaves out is good for up to 3 s more. A rebirth that 0.2.0 saved has a gap from each device's last reading.
