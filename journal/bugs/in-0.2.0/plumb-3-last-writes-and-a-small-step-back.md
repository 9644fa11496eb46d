# plumb-3: beginning by `last_writes` misses a small step back

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on ba6ad551.

**Promise.** `docs/history.md`: gaps are the spans in which updates may be missing. For a slow clock it says to begin the next span no later than `last_writes`, and so did the known issue of tally-2.

**How it showed.** A real node saved 1, then 2 while its clock was 25 s slow, then 3. The second export began at `last_writes`, and gave 1 and 3, with no gap. With a step of an hour it listed one.

**Cause**, from reading the code. A step of under 30 s signs no setback, and what follows it is dated before `last_writes`. The known issue now says to begin 30 s earlier. Likewise, a bridge's outage that ended on a clock 20 s slow had a gap that lay wholly before the outage. That was seen twice, and has no case.

**Open.** `history_clock_steps.export_that_begins_by_last_writes_after_a_small_step_back` is expected to fail, and its control passes.

**Since 0.4.0** what was left is mended: see [history guesses no coverage](../../design/history-guesses-no-coverage.md).
