# vouch-7: a lost disk has no gap until the next has signed something

**Found by** whoever gave lost disks their gaps, in [the design](../../design/standing-and-coverage.md).

**How it shows.** A node saves 90 while the others are down, and loses its disk. It starts again and writes nothing. No node's history has 90, or a gap.

**Cause.** The gap is found by the first batch of a start that opens a disk. A node with a bridge soon writes its list of sessions, so only one with no writer shows this.

**Fix.** A start that follows a lost disk signs an empty batch once it has caught up, if it has signed nothing by then. The writer and the reader ask one function whether it does.
We had feared that a backup which is merely started would claim to follow its original. It does, but it signs how much of that had come, and writes nothing that could be in doubt.

**Tests.** `vouching.lost_disk_whose_successor_has_written_nothing`, and `so_does_one_whose_successor_writes_nothing_and_one_that_nobody_heard`.

**Cost.** One batch for each lost disk. The gap is listed only once that has been flushed and has spread, some seconds after the node is live.

**What is left.** In one of three runs of the whole CI, the case found the gap at its author and not yet at p002, which no longer listed the author as absent. By reading, the batch had yet to spread. That moment is open. The case now waits up to 20 s for the gap, which is weaker than it was, and nobody else has checked the change.

**Since 0.4.0** what was left is mended: see [history guesses no coverage](../../design/history-guesses-no-coverage.md).
