# logbook-6: a repeated NOT isolated gets another record on a new disk

**Found by** an independent tester of the record of requests. The audit of rules 7 had seen it twice.

**Promise.** `docs/api.md`: a repeat under the same idempotency key gets the first's record, and is also said again.

**How it showed.** In a loaded fleet of real processes, a live node on an old disk answered a repeat with a new id and no `renewal`. The first had been final for a minute. The turbine is barred either way.

**Cause.** Until a node has fetched the order, it does not know its keys. Other requests get `history_missing` meanwhile, but a NOT isolated must be taken. Its answer does not say that it may be a repeat.

**Open.** A node that is cut off can't know the first's id, so this may belong among the limits.

**Test.** It is the same as repeats-1: `old_disks.repeated_retraction_on_a_lost_disk_in_a_cut`.
