# upkeep-15: a quota that SQLite met was not taken for a full disk

**How it showed.** A tester suspected it. With `EDQUOT` injected on a full disk, the node said to check the disk and restart it, and exited. No real quota was tried.

**Cause.** SQLite reports a quota as any other failure to write.

**Fix.** After such a failure the node tries a write of its own, and goes by that.

**Test.** The case `a_quota_that_sqlite_meets_is_a_full_disk`.
