# observed-15: a trend showed no gap where late readings were missing

**How it showed.** With reports ten minutes late, four of five buckets had neither a reading nor `gap`.

**Cause.** Readings count when they were measured, and a gap marked the buckets in which they were written.

**Fix.** A gap reaches back by the greatest lateness of any reading that the trend has seen. It begins at the last known
write, so that one is always seen. A hidden reading that is later than all that were seen can still fall in an unmarked
bucket.

**Tests.** `a_trend_marks_the_buckets_that_late_readings_are_missing_from`.

**Cost.** More buckets are marked.
