# links-3

Found by an independent tester of paths.

**How it showed.** After both uplinks have been down for 90 s, a fleet never dials by the standby that has come back, and stays halted.

**Cause**, from reading the code of 0.2.0. a dial to a standby's address is charged to the guard (`mesh/src/paths/calls.rs:260`), and the outage spends its 12 (`guard.rs:18`). One more comes every 120 s, and goes to the first path in the list that wants one (`calls.rs:184`).
The list is by our own uplink first (`calls.rs:230`), and after 20 s the dead one leads again (`uplinks.rs:164`). So each is spent on *dead uplink to their standby*, and *standby to standby* is never dialed.

**Open.** `links_cases.standbys_return_after_an_outage`.
