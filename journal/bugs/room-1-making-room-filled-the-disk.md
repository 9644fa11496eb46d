# room-1: making room filled the disk

**How it showed.** On a very busy machine, the case `control_history_after_damage_with_a_right_clock` got `disk_failed` where it expects `disk_low`, on a 48 MB disk (K3). It did so once.

**Cause**, by reading. A segment is thinned by writing the node's own part of it, and then deleting it. That part can be 8 MB, which was about all that was free, and a log's write came in between.

**Fix.** A segment is not thinned if that would take over half of the free space. That counts as a full disk did before.

**Cost.** With between once and twice that part free, thinning used to succeed. Later segments are not tried, so the node's own shared history may go first.

**Test.** `thinning_does_not_take_the_last_of_a_disk`, and that case, which meets it only by a race.
