# logbook-2: an outage that ends on an unset clock has no gap

**Found by** an independent tester of the record of requests.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between, and a wrong clock hides nothing.

**How it showed.** A real node, its bridge and its broker were killed. The node came back on a clock that was 20 years slow, and saved a reading before that was set. History and an export of a span around the outage listed no gap. On a right clock both listed it.

**Cause.** `give_updates` in `history/scan.rs` gives the gap only with the update that ends it, and only if that is dated within the span. `Query::sequels` looks after the span, but never before it. The gap's label would also end where the outage begins.

**Fix.** That of [tally-2](tally-2-exports-miss-a-slow-clock.md). In a bridge's keys a setback is a gap whatever the span.

**Test.** `history_gaps.outage_that_ends_on_an_unset_clock_has_no_gap`.
