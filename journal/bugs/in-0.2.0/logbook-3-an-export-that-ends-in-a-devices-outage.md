# logbook-3: an export that ends in a device's outage has no gap

**Found by** an independent tester of the record of requests.

**Promise.** `docs/history.md`: `gaps` are the spans in which updates may be missing.

**How it showed.** A Sparkplug device died and was born again behind a real bridge, while its edge node went on. For a span that ended in the outage, the key's history listed the gap and the group's export listed none.

**Cause.** The fix of recall-3, `Query::sequels` in `history/outages.rs`, reads only each session's oldest key. It takes an outage to be of all a session's keys, but a device's death is of some.

**Fix.** There is a sequel for each folder of each session, since no two devices share a folder. One reading of all that follows the span settles those that are written within some 9,000 updates, and sixteen more are read one by one.

**Cost.** An export with an end reads up to six more pages of each author that has a bridge.

**Test.** `history_gaps.export_that_ends_in_a_devices_outage_has_no_gap`.

**What is left.** A seventeenth quiet folder is not read: `history_gaps.export_ends_in_the_outage_of_one_of_many_quiet_devices` is expected to fail. A gap for each that is unread would put one in the exports of healthy plants. The cure is to read the keys' state at the span's end, which needs a new kind of question to authors. It was not built.

**Since 0.4.0** what was left is mended: see [history guesses no coverage](../../design/history-guesses-no-coverage.md).
