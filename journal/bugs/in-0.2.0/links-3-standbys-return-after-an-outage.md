# links-3

Found by an independent tester of paths.

**How it showed.** After both uplinks have been down for 90 s, a fleet never dials by the standby that has come back, and stays halted.

**Cause**, from reading the code of 0.2.0. a dial to a standby's address is charged to the guard (`mesh/src/paths/calls.rs:260`), and the outage spends its 12 (`guard.rs:18`). One more comes every 120 s, and goes to the first path in the list that wants one (`calls.rs:184`).
The list is by our own uplink first (`calls.rs:230`), and after 20 s the dead one leads again (`uplinks.rs:164`). So each is spent on *dead uplink to their standby*, and *standby to standby* is never dialed.

**Fix.** An address is paid for once in a call, whatever the uplinks. A node with no quorum has a floor of dials, at which addresses take turns. The last six addresses at which a member answered are free. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `unused_paths.standbys_return_after_an_outage`, `standbys_that_return_after_an_outage_of_any_length_are_dialed`, `a_node_with_no_quorum_dials_every_listed_address_in_turn_and_slowly`.

**Cost.** With no quorum, liars can aim one call in four seconds from each node at a subnet.
