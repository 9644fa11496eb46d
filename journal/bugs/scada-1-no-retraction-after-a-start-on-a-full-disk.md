# scada-1: a node that was started on a full disk took no retraction

**How it showed.** A node was stopped cleanly and started on a full disk. It waited for room, so its plant's `false` went nowhere, and the fleet called the turbine safe to board. A tester of the bridges' fixes found it.

**Cause.** At a clean stop SQLite deletes the two files beside a database, and the start could not make them again.

**Fix.** They are kept, as they are after a kill. A node that lacks them all the same, as after a restore or on a new disk, starts with its files open only to be read. It is then like one whose disk has
filled: it saves nothing, sends retractions, and starts afresh once there is room.

**Tests.** The cases `retraction_at_a_node_restarted_on_a_full_disk`, `retraction_at_a_node_restored_to_a_full_disk` and `retraction_at_a_node_whose_new_disk_is_full`.
`a_node_that_is_started_on_a_full_disk_waits_for_room` deletes those files itself.

**Cost.** 32 kB for each database of a stopped node. What such a node fetches of the order stays in its memory until there is room.
