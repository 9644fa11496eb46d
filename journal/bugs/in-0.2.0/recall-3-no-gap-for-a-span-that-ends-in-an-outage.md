# recall-3: a span that ends while a source is lost has no gap

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between.

**How it showed.** The broker was killed between two readings. Once both were saved, history and an export of a span that ended in the outage listed no gap. With a later `to`, both listed it.

**Cause.** `history/scan.rs` gives the gap only with the update that follows it, and that is outside the span.

**Open.**

**Test.** `recall_cases.span_that_ends_in_an_outage_has_no_gap`.
