# leads-30

Found by an independent tester of suspected faults.

**How it showed.** A live vessel lacks a dark author's last write for many periods, if its neighbour is on a period too.

**Cause**, from reading the code of 0.2.0. An author with no route has no feed (`observed/src/replica/feeds.rs:142`). So the vessel asks nobody for it, p006 does not take it live, and a probe finds only what p006 has.
Any older snapshot that a probe does fetch puts off the next by a whole period (`interests.rs:242`), which would give K2 with equal periods.

**Open.** `leads_cases.vessel_lacks_a_dark_authors_last_write_for_many_periods`.
