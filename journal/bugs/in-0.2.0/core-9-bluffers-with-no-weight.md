# core-9

Found by an independent tester of rounds and keys.

**How it showed.** Liars with no weight make every round take four seconds, by claiming to be ahead.

**Cause**, from reading the code of 0.2.0. `node/src/neighbours.rs:94,134` takes the upper median of the neighbours' frontiers by heads. `is_in_the_past` (`node/lag.rs:113`) then withholds the node's beat for 4 s after each round.

**Fix.** In `neighbours.rs`. While a node is current, its neighbours' claims count by weight. That alone would not do for a vessel with two neighbours, so each claim is also held against the node's next proof of freshness.
That shows a round which had no quorum at some moment. Whoever had claimed to be beyond it by then has lied, and has no say for an hour. No honest neighbour can be caught so.

To disbelieve a claim that "brought no round" was not taken, since a thin link brings none either.

**Tests.** `stalled_fleets.bluffers_with_no_weight`, and the story `neighbours_that_claim_to_be_ahead_do_not_slow_the_rounds`.

**Cost.** None on the wire. Until its first proof a node still counts heads. Liars with half of the weight among a node's neighbours, who claim only three rounds more, may escape the proof.
