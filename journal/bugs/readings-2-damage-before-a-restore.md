# readings-2: after damage and a restore, history passed over updates in silence

**How it showed.** Part of a node's newest segment was damaged, and a backup was copied over its folder. Its history then lacked 11 of 54 adds, with no gap. A tester of observed state found it.

**Cause.** Runs that could not be read were left to the next segment's opening, but that was the backup's, and behind them. The fix of [core-6](core-6-a-log-put-back-beside-later-segments.md) then counted them as given.

**Fix.** At a segment's end, whatever could not be read and the next opening has not taken in is a gap (`history/scan.rs`).

**Test.** `what_damage_took_just_before_a_log_was_put_back_is_a_gap`.

**Cost.** None.
