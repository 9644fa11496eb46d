# core-7

Found by an independent tester of rounds and keys.

**How it showed.** After some minutes of vain dials to a platform that has moved, a vessel stops dialing it, and the fleet halts with every link up.

**Cause**, from reading the code of 0.2.0. `mesh/src/paths/guard.rs:18,42`. While p1 is reached through p2, the vessel may run up 24 vain dials. Once p1 seems dark the limit on the *same account* is 12, and one is paid off in 120 s. By that reckoning it dials nothing for up to 26 minutes. Even with no such debt, a vessel that was restarted in a cut of 125 s took 118 s to return to three moved platforms that share a host.

**Fix.** Dials to a dark member have their own count, so other dials leave no debt there. A node with no quorum has a floor of dials, and where members answered is saved. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `stalled_fleets.vessel_dials_a_platform_that_has_moved`, `a_node_with_no_quorum_dials_every_listed_address_in_turn_and_slowly`.

**Cost.** As [links-3](links-3-standbys-return-after-an-outage.md).
