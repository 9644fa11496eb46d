# outside-27: a kill took what a new disk had fetched

**How it showed.** The outside check found it. Two nodes had refilled their disks, and were killed a minute later. They started without some hundreds of the oldest entries, and answered writes with 503 `history_missing` again (C5).

**Cause.** What is put in the archive stays in memory until a megabyte has gathered, or the log is rewritten. The log has no copy of what was fetched.

**Fix.** The archive is flushed when its last gap closes.

**Test.** `what_a_new_disk_has_fetched_of_the_order_outlasts_a_kill`.

**Cost.** A flush in the background each time, which at a follower is once for each checkpoint that it jumps to with a gap.
