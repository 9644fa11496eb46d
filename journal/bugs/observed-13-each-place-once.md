# observed-13 (outside-12), observed-14 and a11: history gave updates twice, or passed over them in silence

**How it showed.** Thirty adds of 1 were 60 in history after an old disk. Others were missing with no gap: a lost branch
that came late, what was written while a clock was ahead (a11 too), and a segment's first or last record after damage. The review of d77cf73 found it.

**Cause.** History was put together branch by branch and segment by segment, and nothing kept count of what had been
given. A gap's ends bound only one stream, its times were cut off at the reader's clock, and segments were skipped by
clocks that say nothing of a branch joined later.

**Fix.** Each batch has a place in a stream, and a scan accounts for each place once: by the first run that brings it,
or by a gap that names its exact ends in every stream. A segment is checked against the opening of the next. One rule
(`history/stand.rs`) bounds the times of a gap and of a stretch that is skipped, and after a join it assumes any age.
The reader's clock plays no part.

**Tests.** `history_gives_each_add_once_*`, `a_span_of_history_has_an_update_that_a_vessel_brought_late_or_a_gap`,
`history_has_an_update_from_while_its_authors_clock_was_ahead_or_a_gap`,
`history_that_damage_has_taken_is_fetched_or_called_a_gap`,
`what_came_before_the_oldest_segment_is_a_gap_though_its_authors_clock_went_back`, and the cases `history_counts_once`
and `history_across_disks`. `history_has_each_update_once_or_a_gap_for_it_whatever_happens` draws cuts, lost disks,
wrong clocks and damage against a plain model. It found one more hole in this fix, with damage in two segments in a row,
and then held for 1,500 simulated seeds.

**Cost.** A question and a bookmark change on the wire. A page reads one or two more segments. Gaps are wider, so with
its author out of reach more of a trend is marked: from the beginning after a lost disk, and as far ahead as the
author's clock once was.
