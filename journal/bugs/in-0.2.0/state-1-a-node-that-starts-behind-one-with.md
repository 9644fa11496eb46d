# state-1

Found by an independent tester of observed state and history.

**How it showed.** A node that starts behind a host with interests shows a period-old alarm and reading as `good`.

**Cause**, from reading the code of 0.2.0. a host claims its period-old snapshots, and tells the standing `Level` (observed/replica/mod.rs:485). That is enough to open reads (replica/readiness.rs:244). Once the vessel subscribes, the authors are `waking` and not `periodic`, so the host may even tell `CaughtUp`. The alarm is only in an excerpt, which a live taker is not shown.

**Open.** `state_cases.a_node_that_starts_behind_one_with_interests_calls_no_old_value_good`.
