# leads-30: a vessel lacked a dark author's last write for many periods

Found by an independent tester of suspected faults.

**How it showed.** A live vessel lacks a dark author's last write for many periods, if its neighbour is on a period too.

**Cause**, from reading the code of 0.2.0. An author with no route has no feed (`observed/src/replica/feeds.rs:142`). So the vessel asks nobody for it, p006 does not take it live, and a probe finds only what p006 has.
Any older snapshot that a probe does fetch puts off the next by a whole period (`interests.rs:242`), which would give K2 with equal periods.

**Fix.** A live node fetches an author's last writes as soon as it has lost its route to it, whatever its period. And a snapshot that is older than a period leaves its author overdue, however it came. Both are bounded, at three fetches in a period, or an author with a slow clock would be fetched at every probe.

**Test.** The case `suspected_losses.vessel_lacks_a_dark_authors_last_write_for_many_periods`. In `replication/interests.rs`, `a_dark_authors_last_write_passes_through_hosts_with_far_longer_periods` and `an_old_snapshot_from_a_neighbour_on_a_period_does_not_put_off_the_latest`.

**Cost.** A patch whenever a member goes dark. Up to four in a period, where there were two, of an author whose clock is slow by over a period.

**K2** had this symptom in the scenario `farms`, on several machines. With that seed, 1991765024, 48 real processes in dev builds now kept every promise, and agreed 601 s after the last write, on a period of 600. It was not run at 480, so it is not shown that these were its causes.
