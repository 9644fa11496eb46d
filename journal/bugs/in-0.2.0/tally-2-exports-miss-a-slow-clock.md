# tally-2: exports of adjoining spans miss what a slow clock wrote

**Found by** an independent tester of the record of requests, from an earlier tester's lead.

**Promise.** `docs/history.md`: each update comes once or there is a gap, and a wrong clock hides none.

**How it showed.** A historian exported each span once it was over. A real node saved 1, then 2 while its clock was an hour slow, then 3. The two exports gave 1 and 3, with no gap and nobody absent. Only a second export of the first span has the 2, and nothing says to make one.

**Cause**, from reading the code. A span selects by the author's clock alone (`crates/observed/src/history.rs`). Each snapshot says how far that clock had gone back, but this only decides which segments are read.

**Fix.** An author signs each *setback* of over 30 s: its last date, the date that it fell to, and when the clock was past the first again (`history/setbacks.rs`). That is a gap in any span which begins after the date that it fell to.

| Tried | |
|---|---|
| A note for each start that begins on an unset clock | It mended logbook-2 and 4, and not a clock that goes back in a running node. Dropped for the general rule. |
| The snapshots' `rewound_ms` | It says how far a clock has gone back in all, but not when. Joins count in it too. Only argued. |
| Selecting by the highest date so far | One reading from a clock that is years ahead would move all later ones there. Only argued. |

**Tests.** `copies_and_wrong_clocks.exports_of_adjoining_spans_miss_what_a_slow_clock_wrote`, and `a_span_that_lacks_what_a_slow_clock_wrote_in_it_has_a_gap_however_often_that_happens`.

**Cost.** A batch of up to 2 kB as a clock goes back, and another as it returns. The gap is listed for all of the author's keys. A fast clock that is put right leaves a needless gap after its last date.

**What is left.** A clock that is slow and never falls behind its own last date, or by under 30 s, signs nothing. The span is then not over by that clock, which `last_writes` shows.
It signs the very bytes of a right clock whose batch was held up, so only the time of arrival could tell. `so_it_has_if_that_clock_never_fell_behind_its_last_write` is expected to fail.

**Since 0.4.0** what was left is mended: see [history guesses no coverage](../../design/history-guesses-no-coverage.md).
