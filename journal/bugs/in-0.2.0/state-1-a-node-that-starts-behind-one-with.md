# state-1

Found by an independent tester of observed state and history.

**How it showed.** A node that starts behind a host with interests shows a period-old alarm and reading as `good`.

**Cause**, from reading the code of 0.2.0. a host claims its period-old snapshots, and tells the standing `Level` (observed/replica/mod.rs:485). That is enough to open reads (replica/readiness.rs:244). Once the vessel subscribes, the authors are `waking` and not `periodic`, so the host may even tell `CaughtUp`. The alarm is only in an excerpt, which a live taker is not shown.

**Fix.** A host tells `Behind` to a neighbour that takes live an author which the host is still fetching after a period. A starting node goes by a witness's latest word, and lists one that it gives up on while behind as `incomplete`.

**Tests.** `a_node_that_starts_behind_a_host_with_interests_calls_nothing_good_that_is_a_period_old`, `state_cases.a_node_that_starts_behind_one_with_interests_calls_no_old_value_good`.

**Cost.** Reads at a node that starts behind such a host wait for its fetch, or about 30 s. A second host with interests further up, on a slow link, was not waited for, until [vouch-8](vouch-8-a-second-slow-host.md).
