# readings-5: one restart after a volume came back ranked all its starts alike

**How it showed.** A volume came back after another disk had been used, saved a batch in a cut, and was restarted. If it then wrote nothing, what it had saved before it went away won, and cleared a live alarm.
If it wrote, the removals and deletions that it had saved since its return were dropped. A tester of observed state found both, after the fix of [core-5](core-5-an-old-volume-comes-back.md).

**Cause.** All earlier starts kept their precedence, or all lost it.

**Fix.** Each start's note has its time. The last starts that began after the other disk's last write keep their precedence, as the present one does (`Store::restored_before`).

**Test.** `each_start_of_a_volume_that_was_away_is_ranked_by_itself`.

**Cost.** The observed log's format changes, by a time in each note.
