# K49: halves that honest nodes had held, and that never met

**Known** in 0.2.0, from the windows that promises.md gave. It had no test. All tests here are simulated.

**Cause.** Each way by which halves met had a window, and outside it a checked signature was compared once and dropped.

**Fix.** [K48's rule](K48-a-fork-behind-decoys.md), which has no window. Its cost is there too.

| Class | Now | Test |
|---|---|---|
| Halves at two nodes, over 256 rounds or ten checkpoints old, or for no checkpoint | Each is news to an archive, and is passed on. | `two_halves_for_a_round_long_gone_meet_though_each_was_shown_to_one_node` |
| A round that the node jumped over, or lost to damage | It passes the second half on to those who have the first. | `a_second_branch_convicts_though_it_is_shown_only_to_a_node_that_jumped_its_round` |
| More orphans at an island than it recalls (96, or 24) | The rest are passed on when it is current. | `so_they_do_though_the_island_is_shown_many_newer_orphans` |
| A stray that an island passed on unheard | What was told in the minute before it ceased to be current is told again. | `two_events_far_ahead_meet_though_one_was_shown_to_an_island` |
| A proposal that left no entry, after 2,048 others or a start | Its claim is kept with the strays. | `so_it_does_when_only_the_archive_remembers_the_first` |
| A first half that is no longer among its sender's last 32 | It is on disk, and each round that is archived is held against it. | `a_half_far_ahead_outlasts_decoys_and_a_start_of_every_node`, `a_half_far_ahead_convicts_when_its_round_comes_though_decoys_followed_it` |

The first five were seen to fail before, the first with events alone. The last two passed as first written, since their half was among the 14 that were passed on. They were given more decoys, and not run again on the old code.

**What is left.**

- A key that was replaced over ten minutes ago: [no fix is possible](../a35-a-retired-key-convicts-both-or-neither.md).
- What a node is sent of a round ahead, and then jumps over, it drops unchecked. Nearly all that a returning node is pushed is of that kind, and honest. To check and pass it on would spend a thin link just when it has none to spare.
- What waits to be checked or passed on is in memory, so a crash loses it.
- Finite disks, as in [votes-11](../votes-11-forks-that-go-unproven.md#what-no-design-can-close).

None of the last three was ever counted anywhere. Streams of telemetry are K50.
