# plumb-1: an export at a slow clock's own node has no gap

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on ba6ad551.

**Promise.** `docs/history.md`: an author whose clock went back by over 30 s has a gap until that is right again.

**How it showed.** A real node saved 1, and then 2 while its clock was an hour slow. Exports of two adjoining spans at that same node gave 1 and nothing, with no gap and nobody absent. Another node listed the gap.

**Cause**, from reading the code. A setback that has yet to end is a gap only once the reader's own clock has come to it (`goes_on` in `history/setbacks.rs`). At the author's node that is the very clock which went back. So it would be at any node that shares its source of time. Agreed time could stand in for it.

**Fix.** The ends that a client gives its span count beside the reader's clock. With no `to`, and a `from` before the setback, a reader whose clock is back still lists nothing. Only readers change.

**Test.** `history_clock_steps.export_at_a_node_whose_own_clock_has_gone_back`.
