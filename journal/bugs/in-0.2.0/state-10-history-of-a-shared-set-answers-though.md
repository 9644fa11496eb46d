# state-10

Found by an independent tester of observed state and history.

**How it showed.** A hundred updates of a `fleet/` set take 18 s to list, and hold up other history at that node.

**Cause**, from reading the code of 0.2.0. `skim` (observed/history/skim.rs) keeps a shared write's position with one empty `Prune` of that cell for each step before it. Each rebuilds and sorts the cell (`Draft::retain`). All of that is under the one lock of `with_files`, which expiry and answers to other nodes also need.

**Fix.** An empty `Prune` returns at once.

**Cases.** `state_cases.history_of_a_shared_set_answers_though_its_updates_came_last_in_large_batches`.

**Cost.** None.
