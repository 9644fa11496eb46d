# sentry-2: a follower remembered a fast clock for ever

**How it showed.** A tester started a follower with its clock a day fast, and put that right 3 s later. From then on it called every crew overdue, across restarts too (L12, D14).

**Cause.** The second fix of console-7 counts how long a node was down by its wall clock, until the node is live. A follower never is.

**Fix.** The count is also dropped once the node has seen agreed time move on twice, at looks that are 10 s apart.

**Tests.** `a_follower_forgets_that_its_clock_was_fast_at_a_start`, and on request the tester's case, `a_follower_whose_clock_was_fast_for_three_seconds`.

**Cost.** Such a node's alarms are still early for as long as it is cut off. A node with a slow clock that is fed old certificates slowly loses the count, and its alarms are then late by as long as it was down.
