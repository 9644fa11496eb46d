# recall-9: an edge node's gap begins only at its will

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/history.md`: `gaps` are the spans in which updates may be missing, as when a bridge lost its source.

**How it showed.** A Sparkplug edge node's connection was silent for 10 s, and the broker sent its will as it connected anew. History listed a gap of 5 ms, at the end of the outage.

**Cause.** `Tie::step` in `history/updates.rs` dates the gap from the `stale` mark, which is when the loss was noticed, and not from the last reading.

**Fix.** The gap runs from the last reading. An overflow of an OPC UA server's queue is marked in the same way, so its gap had the same fault and has the same cure.

**Cost.** A steady sensor's gap takes in the time for which it was steady. It also needed [vouch-5](vouch-5-a-gap-at-a-healthy-rebirth.md), or each rebirth would have left such a gap.

**Test.** `bridge_history.gap_of_an_edge_node_begins_at_its_will`.
