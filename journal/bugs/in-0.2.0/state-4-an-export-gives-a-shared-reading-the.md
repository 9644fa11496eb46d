# state-4

Found by an independent tester of observed state and history.

**How it showed.** Exports, trends and history give a `fleet/` reading a unit that its key no longer had.

**Cause**, from reading the code of 0.2.0. a scan for one author holds no other's entries (observed/history/scan.rs:266), so it misses the tombstone on that author's unit. Every export is such a scan (api/export.rs:107), and so is every author's answer (api/history.rs:510). By the code, age limits go the same way, and `inherited` is false (history/updates.rs:83).

**Open.** `state_cases.an_export_gives_a_shared_reading_the_unit_that_its_key_had`, `state_cases.history_that_is_fetched_after_a_cut_has_the_unit_that_its_key_had`.
