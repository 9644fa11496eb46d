# vouch-7: a lost disk has no gap until the next has signed something

**Found by** whoever gave lost disks their gaps, in [the design](../../design/standing-and-coverage.md).

**How it shows.** A node saves 90 while the others are down, and loses its disk. It starts again and writes nothing. No node's history has 90, or a gap.

**Cause.** The gap is found by the first batch of a start that opens a disk. A node with a bridge soon writes its list of sessions, so only one with no writer shows this.

**Open.** No cure was built. The one to try is that such a start signs a note of itself once it has caught up. That changes what every restored node signs, and a backup that is merely started would claim to follow its original. No harm in that is known, but it has not been tested.

**Test.** `vouching.lost_disk_whose_successor_has_written_nothing`, expected to fail.
