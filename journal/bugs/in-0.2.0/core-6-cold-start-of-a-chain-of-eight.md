# core-6

Found by an independent tester of rounds and keys.

**How it showed.** A member that is over three hops from some of the quorum never calls the roll, so a restart halts the fleet.

**Cause**, from reading the code of 0.2.0. `node/src/node/signing.rs:92` lets a node call only once its *routes* reach a quorum, and routes end at three hops (`mesh/src/routes.rs:103`). Words themselves go further, by offers.

**Open.** `core_cases.cold_start_of_a_chain_of_eight`, `core_cases.one_restart_at_the_end_of_a_chain_of_five`.
