# upkeep-3: disks that ran short in turn deleted every copy of history

**How it showed.** A tester left 4 MB free for 4 s on each of four disks in turn. Of 200 saved readings, 16 were then in any node's history (B23, K3).

**Cause.** An author gave up its history because keepers had it, and they gave up their copies because the author had it.

**Fix.** Only the author relies on the other. A keeper deletes no copy for being short. So that small disks still rotate, copies stop growing at half of history's room, and a newer one then pushes out the oldest of the member that has most. A short disk does the same after ten minutes, or a fleet of them could share nothing. The total is held level, so a liar gains no more than an equal share. A disk that is quite full deletes copies last, and only if the node can then start.

**Tests.** The cases `history_outlasts_disks_that_run_short_one_at_a_time` and `telemetry_goes_on_in_a_fleet_of_small_disks` (a control), and in `faults/room.rs` `a_short_disk_gives_up_copies_only_for_newer_ones_and_only_if_it_stays_short`, `copies_leave_half_of_a_small_disks_room_and_are_still_taken` and `a_full_disk_gives_up_copies_only_if_that_lets_the_node_start`.

**Cost.** Copies, up to `own_mb`, no longer win back the room that is kept for decisions. So a disk that something else fills refuses telemetry sooner, and fails a write sooner. The node then deletes some copies and starts again. Small disks that are all short at once, as after a long cut, share nothing for ten minutes, and refuse telemetry meanwhile.

**What is left.** A keeper that is quite full, or long short, still deletes its oldest copies, which may be the last: `history_outlasts_disks_that_fill_to_the_last_byte_one_at_a_time` is expected to fail. To keep them would stop its vote, or the fleet's telemetry. An author does not fetch its history back when room returns, which would narrow this.
`history_that_every_disk_has_given_up_is_listed_as_a_gap` checks what a reader is then shown.
