# core-9

Found by an independent tester of rounds and keys.

**How it showed.** Liars with no weight make every round take four seconds, by claiming to be ahead.

**Cause**, from reading the code of 0.2.0. `node/src/neighbours.rs:94,134` takes the upper median of the neighbours' frontiers by heads. `is_in_the_past` (`node/lag.rs:113`) then withholds the node's beat for 4 s after each round.

**Open.** `core_cases.bluffers_with_no_weight`.
