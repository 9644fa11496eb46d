# recall-3: a span that ends while a source is lost has no gap

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/history.md`: a gap lies between two of a key's updates if their bridge lost its source in between.

**How it showed.** The broker was killed between two readings. Once both were saved, history and an export of a span that ended in the outage listed no gap. With a later `to`, both listed it.

**Cause.** `history/scan.rs` gives the gap only with the update that follows it, and that is outside the span.

**Fix.** A query with an end also reads the next update of each session's oldest key, and lists the part of that one's outage that lies in its span.

**Test.** `bridge_history.span_that_ends_in_an_outage_has_no_gap`.

**Cost.** One more reading of a segment for each session, and sixteen at most. An outage that has yet to end is still not listed, nor one whose end only an absent author has.
