# tally-2: exports of adjoining spans miss what a slow clock wrote

**Found by** an independent tester of the record of requests, from an earlier tester's lead.

**Promise.** `docs/history.md`: each update comes once or there is a gap, and a wrong clock hides none.

**How it showed.** A historian exported each span once it was over. A real node saved 1, then 2 while its clock was an hour slow, then 3. The two exports gave 1 and 3, with no gap and nobody absent. Only a second export of the first span has the 2, and nothing says to make one.

**Cause**, from reading the code. A span selects by the author's clock alone (`crates/observed/src/history.rs`). Each snapshot says how far that clock had gone back, but this only decides which segments are read.

**Open.** The 2 was written between the dates of the 1 and the 3. Any span that overlaps those could list it, or a gap.

**Test.** `tally_cases.exports_of_adjoining_spans_miss_what_a_slow_clock_wrote`.
