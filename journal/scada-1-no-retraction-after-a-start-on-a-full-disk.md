# scada-1: a node that was started on a full disk took no retraction

**How it showed.** A node was stopped cleanly and started on a full disk. It waited for room, so its plant's `false` went nowhere, and the fleet called the turbine safe to board. A tester of the bridges' fixes found it.

**Cause.** At a clean stop SQLite deletes the two files beside a database, and the start could not make them again.

**Fix.** They are kept, as they are after a kill.

**Tests.** The case `retraction_at_a_node_restarted_on_a_full_disk`. `a_node_that_is_started_on_a_full_disk_waits_for_room` now deletes those files itself, so that its node still has to wait.

**Cost.** 32 kB for each database of a stopped node.

**What is left.** A node that lacks the files, as one just restored does, still [waits for room](operator-6-two-ways-to-stay-down-after-a-full-disk.md). Until then it is down, and like any node that is down it takes no retraction.
