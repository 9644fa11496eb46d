# observed-15: a trend showed no gap where late readings were missing

**How it showed.** With reports ten minutes late, four of five buckets had neither a reading nor `gap`. The review of d77cf73 found it.

**Cause.** Readings count when they were measured, and a gap marked the buckets in which they were written.

**Fix.** A gap reaches back by the query's `late_s`, or by the greatest lateness of any reading that the trend has seen
if that is more. What was seen is not enough alone: a plant that is prompt may hand in its backlog during the gap.

**Tests.** `a_trend_marks_the_buckets_that_late_readings_are_missing_from` and
`a_trend_marks_where_a_hidden_backlog_belongs_though_all_that_it_saw_was_prompt`.

**Cost.** The hour before a gap that no author fills is marked too, unless the client gives a smaller `late_s`.
