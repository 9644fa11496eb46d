# vouch-6: keys that fell due made a living plant stale

**Found by** an independent tester of the bridges, as a lead.

**How it showed.** 40,000 fields dropped out of their messages. As they fell due, a living sensor turned stale too.

**Cause.** `mark_due` asked the node for each key in turn, which took longer than the 5 s that a session lasts unattended.

**Fix.** Over a thousand are read in pages.

**Test.** `vouching.many_fields_fall_due_beside_a_living_sensor`.

**Cost.** None.

**On a starved machine the sensor still turns stale.** The case failed once in CI, at a load of about 400. The node reads and writes observed state at a low priority, so that votes come first. With all the real processes on one core, the marks were done within 3 s and nothing lapsed. Beside one busy loop on that core the sensor was stale for 10 s, and beside four for 34 s.
Stale is then the true answer: the bridge hears nothing while it waits, and the keys that are due are not yet marked. To report the session meanwhile, or to mark a part in each round, would show those keys as good past their time. That was argued, and not built. The case failed again at a load of about 130 on 32 cores, so `delicate.txt` seemed too little. It is unchanged, and played on request. CI has `many_fields_that_fall_due_are_not_read_one_by_one`, which counts the requests and is not timed.
