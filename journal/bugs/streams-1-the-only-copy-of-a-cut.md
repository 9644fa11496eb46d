# streams-1: when a cut ended, a node deleted the only copy of what it had recorded in it

**How it showed.** Of 408 readings that were saved in a cut, 330 were in any node's history a second after the link came
back. The review of d77cf73 found it.

**Cause.** History counted as shared once one neighbour claimed the state that it led to. After a cut or in a burst,
neighbours take that state without the updates. And one liar's claim was as good.

**Fix.** A claim of state no longer counts for anything. Each closed segment's own records are sent whole to keepers
(`observed/src/replica/copies.rs`), which flush them and say so, and which read them where the author has a gap
(`disk/segments/copies.rs`). The author draws its keepers, and needs over a third of the weight. At first four members would do too, and then
sixteen, and each time that many liars made it delete the only copy.

Its fixer found two more, by reading. Each kept all later segments from being shared, until the disk was low and telemetry stopped.

- **A segment that could not be read.** It is now marked as *skipped*, tried again every five seconds, and never removed until it has been shared.
- **A segment whose own part was over 64 MB**, which no keeper takes. It now goes as several copies, each of which opens with the author's state and has
  at most 12 MB of runs. Larger ones would be kept but not read: a keeper's effort for one copy ran out after 31 MB.

**In a large fleet** a node is not linked to a third of the weight. No disk can be proven, since a liar can drop what it has just shown, so nothing less will do.
Such a node still sends each segment to sixteen keepers, in case its disk is lost. But it marks the segment as *doubted*, and takes itself for the only keeper. It never gives that up for room on its disk.
It deletes it only when an honest keeper with the same limits would have deleted its copy: once `own_mb` of later history has been sent, or `own_days` after it was sent. So whether the sixteen lied makes no
difference to how long an honest node has it. If its neighbours come to weigh enough, it sends the doubted ones again.

To reach 161 keepers of 480 was not built. By estimate that nearly doubles each node's traffic, and the copies would fill `own_mb` in under a day, where sixteen last about a week.

**Tests.** The cases `history_of_a_cut_on_a_small_disk`, `history_of_a_cut_past_own_mb` and `history_is_shared_past_a_segment_that_can_not_be_read`.
`a_segment_counts_as_shared_only_once_more_have_flushed_it_than_can_lie`, which replaces the test of the old rule,
`four_liars_can_not_make_a_segment_count_as_shared_in_a_large_fleet`, `a_segment_that_was_skipped_is_kept_until_it_has_been_shared_in_its_turn` and
`a_segment_of_over_64_mb_is_shared_and_read_back_whole`. For large fleets, `sixteen_liars_can_not_make_a_segment_count_as_shared_in_a_larger_fleet`,
`neighbours_that_weigh_too_little_get_sixteen_copies_that_stay_in_doubt`, `a_doubted_segment_goes_only_when_an_honest_keepers_copy_would_have` and `a_segment_whose_keepers_may_all_be_liars_is_kept_and_is_not_sent_again_in_its_turn`.

**Cost.** Two new messages, and an empty file beside a skipped or doubted segment. A node sends its own history to sixteen neighbours, or to a third of the weight where it is linked to that, in the lowest class, each segment with
the node's own state at its head. It keeps up to `own_mb` of others' copies. A short disk now takes telemetry no faster
than its history is copied, which was 1.3 MB a second between four real processes on a busy machine. A node of a large fleet whose link is under about 256 kbit/s
has fewer than sixteen neighbours, so it shares and deletes nothing of its own until that mends.

**In a fleet of over about 70, a disk needs room for all of `own_mb`.** One that runs short gives up the fleet's history and its copies, and then refuses telemetry until there is room or `own_mb` is lowered. Lockouts go on.
