# kept-2: a blank crew at a cut-off node

**Found by** an independent tester of the commands and observed state.

**How it showed.** Ada's move to crew C4 was final. A row with no crew then promoted her at a node that was cut off. After the cut she was back in C3.

**Cause.** A blank is filled in from the node's own register. `drafts.rs` proves that current only for a turbine's platform, not for a person's crew or a crew's vessel. The signers are shown the old crew, but not that it is a change.

**Fix.** The change is refused, since [its premise](../../design/a-change-names-what-it-replaces.md) no longer holds. Under rules 6 any blank takes a current node.

**Test.** `commands_and_drafts.blank_crew_at_a_node_that_is_cut_off`.
