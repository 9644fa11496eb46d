# plumb-4: an outage's gap goes at a write by hand

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on ba6ad551.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between.

**How it showed.** A real platform lost power, and its bridge saved a reading before the clock was set. History from the beginning had a gap over the outage. After an operator had written that key, or deleted it, the same query had only a gap that ends before the outage.

**Cause**, from reading the code. In a span that takes in the unset clock's dates, `setbacks::gaps` lists the setback only if a bridge wrote the key *last* (`names_a_tie_in`). That asks the present state about the past.

**Open.** `history_clock_steps.outage_on_an_unset_clock_loses_its_gap_at_a_write_by_hand` is expected to fail, and its control passes.

**Since 0.4.0** what was left is mended: see [history guesses no coverage](../../design/history-guesses-no-coverage.md).
