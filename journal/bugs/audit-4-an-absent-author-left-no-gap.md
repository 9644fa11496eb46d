# audit-4: while an author was out of reach, history and trends said that nothing was missing

**How it showed.** A tester who audited the promises cut a platform off, where it saved twenty readings. 45 s later another node listed none of them and no gap, and its trend had a wrong `max` with `gap: false` (O17).

**Cause.** A gap was only ever made from a later snapshot, and none comes from an author that is away.

**Fix.** A query's first page, and a trend, list a gap from the last known write of each member that is out of reach to the end of the span (`replica/absences.rs`).
That lasts until there has been a route to it for long enough to hear what neighbours hold of it, and that has come. A query waits up to 3 s for this.

**Tests.** `what_an_author_saves_out_of_reach_is_a_gap_until_it_has_come`. `history_that_a_node_missed_comes_from_its_author_or_is_called_a_gap` now asks for a span that this gap does not touch, so that it can still fail.

**Cost.** The gap is listed though the author may have written nothing. For a `fleet/` key with no `author` there is one for every absent member, so its trend is marked from `late_s` before the earliest of their last writes.

**What is left.** No reader can know of a cut in its first seconds, or that an absent author's clock has since been set back to before its last known write. `so_it_is_though_its_clock_was_set_back_while_it_was_away` is expected to fail.
