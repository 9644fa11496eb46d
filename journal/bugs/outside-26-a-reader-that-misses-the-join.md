# outside-26: a reader that missed its author's join showed what a new disk had deleted

**How it showed.** A tester played the case `mix` with seed 988525289. Twice, plain reads showed a batch of a node on an empty disk, beside the keys that it had deleted and the alarms that it had removed (B22).
The author stayed linked. One reader went deaf just after it got the second branch, and was wrong from 20 s later until it heard again. The other had just started, and was wrong for under 5 s.

**Cause.** The wait of [outside-19](outside-19-a-removal-shows-late.md) ran out while the reader could hear nobody, and ended as soon as it had itself caught up after a start.

**Fix.** The second is [observed-30](observed-30-reads-opened-before-a-join.md). For the first, the wait begins afresh at each turn in which the reader is not live and has no route to the author (`Store::put_off_joins`).
So does the wait that holds a started node's reads shut. A route is enough, or a fleet with no quorum would never show a branch that is too large to join.

**Tests.** The case `reader_is_cut_off_before_the_join`, `a_reader_that_is_cut_off_before_the_join_goes_on_waiting_for_it` and `a_reader_that_is_cut_off_between_its_start_and_the_join_opens_no_read`.

**Cost.** A reader that is cut off in that wait does not show the second branch until the cut ends. If it had just started, its plain reads of observed state are 503 until then.
