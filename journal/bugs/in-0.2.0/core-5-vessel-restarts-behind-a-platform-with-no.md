# core-5

Found by an independent tester of rounds and keys.

**How it showed.** A node whose neighbours neither vote nor relay is never live, though nothing is cut.

**Cause**, from reading the code of 0.2.0. Its marker dies at the first hop. `spread_far` (`node/src/rounds/gossip/notes.rs:65`) passes it only to the relays of that neighbour's row and to its subscribers. Those are dead or none, and a member with no vote signs nothing to carry it in. A repeat takes the same way. Proposals have offers to fall back on, and markers have nothing.

**Fix.** A marker that the grid has not carried is signed, and goes to every neighbour in turn as a *plea*. See [the slow path](../../design/the-slow-path.md).

**Tests.** `stalled_fleets.vessel_restarts_behind_a_platform_with_no_weight`, `stalled_fleets.vessel_with_no_weight_when_one_platform_dies`, the story `a_node_whose_neighbour_neither_votes_nor_relays_is_heard`, and those of `pleas.rs`.

**Cost.** A new kind of message, which a node of 0.2.0 does not pass on. Each plea costs every node one check.
