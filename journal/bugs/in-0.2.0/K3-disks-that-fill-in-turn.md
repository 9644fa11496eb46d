# K3: disks that filled in turn lost the last copy of history

Found by an independent tester of upkeep, as what was left of upkeep-3.

**How it showed.** An author's disk filled, and it gave up history that keepers had. Each keeper's then filled, and it gave up its copy. No two were ever full at once.

**Cause.** No disk took back what it had given up.

**Fix.** Whatever goes for want of room leaves a note of its hash, and is recalled from any neighbour that has it once there is room. See [the design](../../design/what-goes-for-room-comes-back.md).

**Test.** `history_outlasts_disks_that_fill_to_the_last_byte_one_at_a_time`, `history_is_recalled_past_neighbours_that_are_silent_lack_it_or_change_it`, and the case `recalls.history_that_its_author_gave_up_outlasts_its_keepers_copies`.

**Cost.** What was given up crosses the link again, at history's priority. Two more messages, which 0.2.0 ignores, and a listing of the folder every 15 s.

**What is left.** History is still lost, and listed as a gap, if every disk that has it fills before any of them has had room and a link to take it back.
`so_it_does_though_all_are_full_at_once` is expected to fail. With no byte left on any of them, each node must give up either that history or its vote, and [the design](../../design/what-goes-for-room-comes-back.md) keeps the vote.
