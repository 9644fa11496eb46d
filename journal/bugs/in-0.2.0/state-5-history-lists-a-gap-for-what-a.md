# state-5

Found by an independent tester of observed state and history.

**How it showed.** History declares no gap for a lost disk's last updates, though a dark vessel holds them.

**Cause**, from reading the code of 0.2.0. an author's gap ends as soon as it is in reach (observed/replica/absences.rs:89), whichever disk it came back on.

**Open.** `state_cases.history_lists_a_gap_for_what_a_dark_vessel_carries_of_a_lost_disk`.
