# leads-17

Found by an independent tester of suspected faults.

**How it showed.** An alarm that a vessel had shown as cleared comes back there after a short link.

**Cause**, from reading the code of 0.2.0. `observed/src/update/context.rs:314`: the remover drops its tombstone once *it* has seen the entry go, and the reader takes the small author first.

**Fix.** A remover that drops tombstones leaves a *tally* of what was left of that writer's. A reader that holds more doubts those entries. See [the design](../../design/standing-and-coverage.md).

**Tests.** `what_was_removed_comes_back_only_in_doubt_at_a_reader_that_has_its_remover_and_not_its_writer`, `suspected_losses.removed_alarm_comes_back`.

**Cost.** One entry for each writer's stream, at most 64 in a cell, for 30 days. A deleted key keeps its tallies only while its deleter has used under a sixteenth of its room. Past those bounds an entry can still come back with no doubt.

**Later.** Tallies no longer expire, and a cell keeps 2,048: `what_was_removed_comes_back_only_in_doubt_after_a_year_or_among_many_writers`. By arithmetic, one set from which all 480 members have removed each other's elements then takes about 5 MB at each node.
The bound on deleted keys stands, since their tallies would otherwise use up the deleter's room for good: `so_does_a_key_whose_deleter_has_used_much_of_its_room` is expected to fail.
One tally for all of a writer's keys would cure it. It was not built: unless it is minutes old, it has every reader doubt all those keys after each deletion.
