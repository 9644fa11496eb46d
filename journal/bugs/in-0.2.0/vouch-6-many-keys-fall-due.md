# vouch-6: keys that fell due made a living plant stale

**Found by** an independent tester of the bridges, as a lead.

**How it showed.** 40,000 fields dropped out of their messages. As they fell due, a living sensor turned stale too.

**Cause.** `mark_due` asked the node for each key in turn, which took longer than the 5 s that a session lasts unattended.

**Fix.** Over a thousand are read in pages.

**Test.** `vouching.many_fields_fall_due_beside_a_living_sensor`.

**Cost.** None.
