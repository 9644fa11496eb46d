# upkeep-6: an author whose new disk had filled showed what it had removed (in part)

**How it showed.** A node saved a removal on an empty disk, which filled before its lost branch was back. Plain reads there then showed that batch beside what it had removed (B22, O1). A tester found it, on real processes.

**Cause.** A node that can save nothing joins nothing, and yet its reads opened.

**Fix.** While it owes a join that its disk holds up, plain reads of its own and of `fleet/` keys are 503 there (`Replica::is_held_up`).

**Tests.** `a_node_whose_disk_keeps_it_from_joining_its_lost_branch_answers_only_for_others_keys`, and the case `removal_on_a_new_disk_that_then_fills`.

**Cost.** Those reads, until there is room.

**What is left.** Other nodes show the two branches until then, as in [outside-19](outside-19-a-removal-shows-late.md). The case `the_same_at_another_node` is expected to fail. The author could sign a join without saving it, in a stream of its own.
That was not built: its notes in memory also have the removals of batches that the disk refused, and the join would apply those for good.
