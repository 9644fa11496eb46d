# core-6

Found by an independent tester of rounds and keys.

**How it showed.** A member that is over three hops from some of the quorum never calls the roll, so a restart halts the fleet.

**Cause**, from reading the code of 0.2.0. `node/src/node/signing.rs:92` lets a node call only once its *routes* reach a quorum, and routes end at three hops (`mesh/src/routes.rs:103`). Words themselves go further, by offers.

**Fix.** After 15 s of a stall a node calls the roll, and attests, whatever its routes say. With no routes to a quorum it does so only every 20 s. Two relatives went with it. The lack of routes is no longer a sign of a cut
once a quorum has answered from beyond them. And attestations take [the slow path](../../design/the-slow-path.md), since in a long chain nobody had a third of the weight within two hops, so nothing was ever certified.

**Tests.** `stalled_fleets.cold_start_of_a_chain_of_eight`, `stalled_fleets.one_restart_at_the_end_of_a_chain_of_five`, and the stories `a_chain_that_is_longer_than_any_route_starts_from_cold` and `a_long_chain_certifies_the_end_of_an_epoch`.

**Cost.** On an island with no quorum, a member that has restarted or awaits a certificate says a word every 20 s for as long as the cut lasts.
