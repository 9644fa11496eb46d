# A controller ashore could not countersign a proving

**Found by** an independent tester of the control room's console.

**Seen.** A supervisor signed a proving at a vessel. The console ashore showed nothing, and nobody can dial a vessel.

**Cause.** A draft lived only in its node's memory, and a signature names the one node that may propose it.

**Fix.** [The draft's node shares it as observed state](../../design/countersigning-at-any-node.md), and the signature comes back in the same way.

**Test.** `crew_boards_a_turbine_whose_plant_goes_off_with_it_on_a_proving_that_is_countersigned_ashore`.

**Cost.** Three small writes for each such proving. Both nodes need this release.
