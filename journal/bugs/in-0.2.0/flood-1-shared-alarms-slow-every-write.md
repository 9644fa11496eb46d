# flood-1

Found by an independent tester of floods.

**How it showed.** When many members raise and clear alarms in one `fleet/` set, busy nodes stop answering writes for minutes.

**Cause**, from reading the code of 0.2.0. By a profile, 88% of that is `Context::new` (`observed/src/update/context.rs`), which unpacks the whole cell, with every author's tombstones, for each write. One thread does it, so every other key waits.

**Open.** `flood_cases.shared_alarms_slow_every_write`.
