# audit-6: history hangs with the disk

**Found by** an independent tester of the core.

**Promise.** `?stale=true` makes any read answer at once.

**How it showed.** A node's observed log hung, and it refused plain reads of a value for that reason. A read of that key's history with `stale=true` had no answer in 20 s.

**Cause.** By the code, `await_flush` in `api/history.rs` ignores `stale`, and waits until the flush ends or the disk is given up.

**Open.**

**Test.** `audit_cases.history_hangs_with_the_disk`.
