# tools-2: a dark survivor that saw the time set can't adopt

Found by an independent tester of the operator's tools.

**How it showed.** T9 is proved dead. The refounding leaves out a `set-time`, and the dispatch of C2 to T1. `adopt --abandon-later-decisions` says "its order is
not the one that is final here", so the new fleet never hears of C2.

**Cause.** `could_follow` wants each lockout with an old `changed_at` to equal the draft's. `Lockouts::redate` ends provings and moves dates, and leaves
`changed_at` alone.

**Fix.** Across a setting of the time, a survivor compares lockouts without their dates, provings and words. A refounding voids the last two anyway.

**Case.** `tools_cases.a_dark_survivor_that_saw_the_time_set_adopts`.
