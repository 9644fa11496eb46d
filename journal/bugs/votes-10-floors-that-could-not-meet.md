# votes-10: half of the fleet could not raise its floor

**How it showed.** Half of the fleet held a certificate that was older than any checkpoint which the rest still kept. A liar planted an event in the first
half's floor round, and the rest could never read what descended from it. The review of d77cf73 found it.

**Cause.** Only a new certificate could bring them to one floor, and attestations travelled only with new events.

**Fix.** After 15 s of stall, a member with a quorum in reach attests by word to the checkpoint that it awaits, until there is a certificate.

**Test.** `a_node_can_raise_its_floor_to_a_certificate_that_is_four_checkpoints_old`.

**Cost.** About one word from each member in such a stall. An island with no quorum says none:
`an_island_with_no_quorum_spends_next_to_nothing_on_ways_out`. A liar that claims routes to a quorum can have an island of under a third go on saying them,
within [their shares](returns-8-padded-words.md).
