# state-4

Found by an independent tester of observed state and history.

**How it showed.** Exports, trends and history give a `fleet/` reading a unit that its key no longer had.

**Cause**, from reading the code of 0.2.0. a scan for one author holds no other's entries (observed/history/scan.rs:266), so it misses the tombstone on that author's unit. Every export is such a scan (api/export.rs:107), and so is every author's answer (api/history.rs:510). By the code, age limits go the same way, and `inherited` is false (history/updates.rs:83).

**Fix.** A bare reading's batch has a *remark* of the unit and age limit that its writer saw, if another member gave them or took them away. It changes no state. See [the design](../../design/standing-and-coverage.md). Also `each_authors_history_has_the_unit_and_the_limit_that_reads_had`.

**Cases.** `state_cases.an_export_gives_a_shared_reading_the_unit_that_its_key_had`, `state_cases.history_that_is_fetched_after_a_cut_has_the_unit_that_its_key_had`.

**Cost.** About 11 bytes for each such word in a batch.

**What 0.2.0 wrote.** A bare reading with no remark is also what a writer signs whose own unit stands, and an author's log has nothing else. Scanning every author would not settle it, since that writer may have been cut off.

At first we left that, to keep the true units of old readings. But a wrong unit is worse than none. A writer now also remarks that its own words stand, and one author's history of a `fleet/` key gives a bare reading no unit or age limit without that.
So 0.2.0's bare readings of shared keys have none in exports, in an author's history, or where a gap was filled. Those that gave their own keep them. It costs about 9 bytes for each bare reading of a shared key whose writer has given it a unit or a limit.
The test is `vouching.unit_of_a_shared_reading_of_0_2_0`, which needs the program of 0.2.0.
