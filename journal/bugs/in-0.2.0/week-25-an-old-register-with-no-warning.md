# week-25: an old register with no warning

**Found by** an independent tester of a first week's use.

**How it showed.** At a cut-off node, `register show` listed a revoked key with no warning.

**Cause.** It dropped the answer's `current`.

**Fix.** It says NOT CURRENT, and so does `log`.

**Test.** `first_week.the_register_is_shown_at_a_node_that_is_cut_off`.

**Cost.** None.
