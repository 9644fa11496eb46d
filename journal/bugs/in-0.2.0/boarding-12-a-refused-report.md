# boarding-12. A refused report made the node forget its dead bridges

Found by an independent tester of boarding.

**How it showed.** After a 400 for 4,001 turbines, a turbine whose bridge was dead was safe.

**Cause.** Silent listeners were evicted to make room, before the refusal.

**Fix.** Reports and watches are kept apart. A watch is given up only if nothing rests on it, and that is then held against every turbine that has none. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `no_flood_of_names_makes_a_dead_bridge_forgotten`, `nor_does_a_flood_of_bridges`, and the case `refused_report_forgets_a_dead_bridge`.
