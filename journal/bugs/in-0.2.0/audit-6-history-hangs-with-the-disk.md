# audit-6: history hangs with the disk

**Found by** an independent tester of the core.

**Promise.** `?stale=true` makes any read answer at once.

**How it showed.** A node's observed log hung, and it refused plain reads of a value for that reason. A read of that key's history with `stale=true` had no answer in 20 s.

**Cause.** By the code, `await_flush` in `api/history.rs` ignores `stale`, and waits until the flush ends or the disk is given up.

**Fix.** With `stale`, history, trends and exports stop waiting once the disk has failed or has hung for 5 s, as a read of values does. They give what the disk has, and list the whole span as a gap.

**Test.** `alarms_on_bad_disks.history_hangs_with_the_disk`.

**Cost.** The gap is wider than what is missing.
