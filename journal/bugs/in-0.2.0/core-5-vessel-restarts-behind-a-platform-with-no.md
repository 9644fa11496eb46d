# core-5

Found by an independent tester of rounds and keys.

**How it showed.** A node whose neighbours neither vote nor relay is never live, though nothing is cut.

**Cause**, from reading the code of 0.2.0. Its marker dies at the first hop. `spread_far` (`node/src/rounds/gossip/notes.rs:65`) passes it only to the relays of that neighbour's row and to its subscribers. Those are dead or none, and a member with no vote signs nothing to carry it in. A repeat takes the same way. Proposals have offers to fall back on, and markers have nothing.

**Open.** `core_cases.vessel_restarts_behind_a_platform_with_no_weight`, `core_cases.vessel_with_no_weight_when_one_platform_dies`.
