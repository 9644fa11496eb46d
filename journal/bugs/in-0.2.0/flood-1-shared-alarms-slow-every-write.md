# flood-1

Found by an independent tester of floods.

**How it showed.** When many members raise and clear alarms in one `fleet/` set, busy nodes stop answering writes for minutes.

**Cause**, from reading the code of 0.2.0. By a profile, 88% of that is `Context::new` (`observed/src/update/context.rs`), which unpacks the whole cell, with every author's tombstones, for each write. One thread does it, so every other key waits.

**Fix.** Others' cells of a large shared key stay unpacked between writes, with an index of their tombstones, and only those that have changed are unpacked again. A node whose writes have waited long answers 429 `overloaded`. [The design](../../design/a-write-costs-what-it-touches.md) has the figures.

**Test.** `shared_alarm_sets.shared_alarms_slow_every_write`, and `what_is_kept_is_what_unpacking_would_give_and_only_changed_cells_are_unpacked` and `a_node_that_is_behind_refuses_at_once_and_takes_writes_again_when_it_is_not`.

**Cost.** Up to 32 MiB beside the key that was written last, until a minute after the last write.

**What is left.** The case holds at four times the first cost, of the five that it allows, so it is played after the crowd of others.

**In 0.4.0 the case failed once**, at 0.63 ms before and 3.72 ms after. On a quiet machine it stood at 4.7 to 4.8 times in three runs, and on a busy machine at 2.4 to 2.9, since load raises the first cost most.
The later cost has not risen since the fix (3.6 ms then, 3.0 ms now). The first cost has fallen further (0.90 to 0.63 ms). The profile is flat: rewriting the writer's own cell, and the kernel's 29%.
The tests' build now optimises `tidewatch-observed` fully, as a release does, which gave 4.1 and 4.6 times in two quiet runs. The case is unchanged, and so is the product. **It is still near its limit.** The real cure is a cell that a write need not rewrite.
