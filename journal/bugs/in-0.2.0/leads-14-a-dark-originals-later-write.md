# leads-14: a dark platform's later write lost to its backup's earlier one

Found by an independent tester of the earlier testers' leads.

**How it showed.** A backup saved 0, and its dark original then saved 90. Everyone showed `0, good`, and with a slow clock the 90 was dropped for good. It is K4.

**Cause.** A start said of every start that it heard of that it had ended, which only a folder can know of its own.

**Fix.** `starts.json` says which starts ran in this very folder. Of any other, a start also signs how much had come, and what lies beyond is a rival. See [the design](../../design/kept-before-it-is-shown.md).

**Test.** The cases `leads_cases.dark_originals_later_write_loses_to_its_backups` and `running_originals_later_write_is_dropped_for_its_slow_clock`. `replication/twins.rs` has relatives, and draws from one turn again.

**Cost.** After a true restore too, keys that both machines wrote are in doubt if the original's part comes late. Its branch stays apart for an hour.

**Later.** A write that reaches the backup while that is catching up, and is the earlier by the clocks, is presumed to be so. After an hour it was dropped, so an original that came back later than that could not put it in doubt. Now only a write to that key drops it: `an_original_that_was_presumed_to_have_stopped_has_its_write_back_however_late_it_returns`. Until then it takes room. [kept-9](kept-9-a-lost-disk-ends-a-backups-doubt.md) narrowed the presumption too.

**What is left** is a limit. If that original never returns, [two histories are signed alike](../../design/kept-before-it-is-shown.md#backups). History does not say `unordered` for these.
