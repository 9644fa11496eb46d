# outside-26: a reader that missed its author's join showed what a new disk had deleted (open)

**How it showed.** A tester played the case `mix` with seed 988525289. Twice, plain reads showed a batch of a node on an empty disk, beside the keys that it had deleted and the alarms that it had removed (B22).
The author stayed linked. One reader went deaf just after it got the second branch, and was wrong from 20 s later until it heard again. The other had just started, and was wrong for under 5 s.

**Cause.** The wait of [outside-19](outside-19-a-removal-shows-late.md) runs out while the reader can hear nobody, and ends as soon as it has itself caught up after a start.

**Fix.** None has been tried. The wait could count only while the node is live, and after a start hold that author's reads.

**Test.** The case `reader_is_cut_off_before_the_join`, which is expected to fail. The reader that has just started has none.
