# halts-2: the only link between two parts was shed

Found by `swarm --unhealed`, seeds 510000001371 and 510000001579. It was not shown on real processes.

**How it showed.** A metered platform with a dozen vessels dropped its link to the rest of the fleet every ten seconds.

**Cause.** A lean node with too many links sheds the youngest to another lean node. Only a caller with no other neighbour was spared.

**Fix.** A node that is lean because its bytes are dear spares any link that leads to a member which no other does.

**Test.** `a_metered_hub_keeps_its_only_link_to_the_quorum`.

**Cost.** A liar keeps a link to a metered node by claiming a dark member as its neighbour, as it already could by claiming none.

**Still open.** A link that is truly too thin must shed something, and turns the same callers away for ever. `vessels_take_turns_at_a_last_platform_whose_link_is_too_thin_for_them_all` is expected to fail.
In 43978bdc they took turns of 40 s. That passed this test, but changed what every thin node sheds, and was undone with the rest of that commit.
