# state-5

Found by an independent tester of observed state and history.

**How it showed.** History declares no gap for a lost disk's last updates, though a dark vessel holds them.

**Cause**, from reading the code of 0.2.0. an author's gap ends as soon as it is in reach (observed/replica/absences.rs:89), whichever disk it came back on.

**Fix.** `history/lost_disks.rs` lists a gap before each start that follows a new or restored disk. See [the design](../../design/standing-and-coverage.md). Also `a_lost_disk_leaves_a_gap_from_its_last_known_write_and_a_restart_leaves_none`.

**Cases.** `state_cases.history_lists_a_gap_for_what_a_dark_vessel_carries_of_a_lost_disk`.

**Cost.** The gap never closes, even if nothing was lost. It is listed only once the new disk has signed something.
