# recall-8: a trend counts the present reading twice after a backlog

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/history.md`: a reading that is written again with its time counts once.

**How it showed.** A plant sent 90, then an older 0, and then the same 90 with its time, as `docs/mqtt.md` asks. The trend had a count of 3 and a mean of 60, for 2 and 45.

**Cause.** `Recent` in `trend.rs` remembers only the readings of the batch at hand and the last one before it. Under `--map` a backlog may be a batch of its own.

**Fix.** A trend also remembers each author's newest reading.

**Test.** `bridge_history.present_reading_counts_twice`.
