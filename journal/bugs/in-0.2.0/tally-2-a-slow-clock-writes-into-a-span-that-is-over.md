# tally-2: a slow clock wrote into a span that had been exported

**Found by** an independent tester of observed state and history.

**How it showed.** A historian exported each span once it was over. A platform's clock was an hour slow for one reading. Neither export had it, or a gap.

**Cause.** Updates are chosen by their author's dates, and nothing said in the true span that those had been wrong.

**Fix.** An author signs each *setback* of over 30 s: its last date, the date that it fell to, and when the clock was past the first again (`history/setbacks.rs`). That is a gap in any span which begins after the date that it fell to.

| Tried | |
|---|---|
| A note for each start that begins on an unset clock | It mended logbook-2 and 4, and not a clock that goes back in a running node. Dropped for the general rule. |
| The snapshots' `rewound_ms` | It says how far a clock has gone back in all, but not when. Joins count in it too. Only argued. |
| Selecting by the highest date so far | One reading from a clock that is years ahead would move all later ones there. Only argued. |

**Tests.** `tally_cases.exports_of_adjoining_spans_miss_what_a_slow_clock_wrote`, and `a_span_that_lacks_what_a_slow_clock_wrote_in_it_has_a_gap_however_often_that_happens`.

**Cost.** A batch of up to 2 kB as a clock goes back, and another as it returns. The gap is listed for all of the author's keys. A fast clock that is put right leaves a gap of no length at its last date.

**What is left.** A clock that is slow and never falls behind its own last date, or by under 30 s, signs nothing. The span is then not over by that clock, which `last_writes` shows.
