# leads-17

Found by an independent tester of suspected faults.

**How it showed.** An alarm that a vessel had shown as cleared comes back there after a short link.

**Cause**, from reading the code of 0.2.0. `observed/src/update/context.rs:314`: the remover drops its tombstone once *it* has seen the entry go, and the reader takes the small author first.

**Fix.** A remover that drops tombstones leaves a *tally* of what was left of that writer's. A reader that holds more doubts those entries. See [the design](../../design/standing-and-coverage.md).

**Tests.** `what_was_removed_comes_back_only_in_doubt_at_a_reader_that_has_its_remover_and_not_its_writer`, `leads_cases.removed_alarm_comes_back`.

**Cost.** One entry for each writer's stream, at most 64 in a cell, for 30 days. A deleted key keeps its tallies only while its deleter has used under a sixteenth of its room. Past those bounds an entry can still come back with no doubt.
