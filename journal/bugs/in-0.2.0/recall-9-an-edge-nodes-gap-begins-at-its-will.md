# recall-9: an edge node's gap begins only at its will

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/history.md`: `gaps` are the spans in which updates may be missing, as when a bridge lost its source.

**How it showed.** A Sparkplug edge node's connection was silent for 10 s, and the broker sent its will as it connected anew. History listed a gap of 5 ms, at the end of the outage.

**Cause.** `Tie::step` in `history/updates.rs` dates the gap from the `stale` mark, which is when the loss was noticed, and not from the last reading.

**Open.**

**Test.** `recall_cases.gap_of_an_edge_node_begins_at_its_will`.
