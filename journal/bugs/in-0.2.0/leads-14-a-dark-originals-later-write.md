# leads-14: a dark platform's later write lost to its backup's earlier one

Found by an independent tester of the earlier testers' leads.

**How it showed.** A backup saved 0, and its dark original then saved 90. Everyone showed `0, good`, and with a slow clock the 90 was dropped for good. It is K4.

**Cause.** A start said of every start that it heard of that it had ended, which only a folder can know of its own.

**Fix.** `starts.json` says which starts ran in this very folder. Of any other, a start also signs how much had come, and what lies beyond is a rival. See [the design](../../design/kept-before-it-is-shown.md).

**Test.** The cases `suspected_losses.dark_originals_later_write_loses_to_its_backups` and `running_originals_later_write_is_dropped_for_its_slow_clock`. `replication/twins.rs` has relatives, and draws from one turn again.

**Cost.** After a true restore too, keys that both machines wrote are in doubt if the original's part comes late. Its branch stays apart for an hour.

**Later.** A write that reaches the backup while that is catching up, and is the earlier by the clocks, is presumed to be so. After an hour it was dropped, so an original that came back later than that could not put it in doubt. Now only a write to that key drops it: `an_original_that_was_presumed_to_have_stopped_has_its_write_back_however_late_it_returns`. Until then it takes room. [kept-9](kept-9-a-lost-disk-ends-a-backups-doubt.md) narrowed the presumption too.

**Last.** If that original never returned, its write stayed hidden with no doubt, since [two histories are signed alike](../../design/kept-before-it-is-shown.md#backups). We had called that a limit, but it was a choice to guess.
The presumption is gone, with its fact and its second kind of order: some 150 lines. Both values are shown in either history, and history says `unordered`.
The test is `a_dark_originals_later_write_is_shown_though_its_clock_is_slow_and_it_never_returns`.

That costs doubt after a true restore of a whole folder, in the keys that the node writes before its original's later writes have come. An alarm that it clears then is back, in doubt, until it is cleared again.
A lost or restored `data/` beside the same `starts.json` still leaves none.
To keep that rare, a backup's first start holds each write for up to six seconds while it catches up.
It also put a backup's add in doubt under its original's horizon, which broke `entries.a_backup_from_before_the_upgrade`. But a deletion after that add would have taken the counter's earlier totals too. So an add that follows one which stands is not doubted.
