# halts-2: the only link between two parts was shed

Found by `swarm --unhealed`, seeds 510000001371 and 510000001579. It was not shown on real processes.

**How it showed.** A metered platform with a dozen vessels dropped its link to the rest of the fleet every ten seconds.

**Cause.** A lean node with too many links sheds the youngest to another lean node. Only a caller with no other neighbour was spared.

**Fix.** A node that is lean because its bytes are dear spares any link that leads to a member which no other does.

**Test.** `a_metered_hub_keeps_its_only_link_to_the_quorum`.

**Cost.** A liar keeps a link to a metered node by claiming a dark member as its neighbour, as it already could by claiming none.
