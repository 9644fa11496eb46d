# tools-3: a dark survivor that saw the draft's attesters get new keys can't adopt

Found by an independent tester of the operator's tools.

**How it showed.** The refounding leaves out new keys for the lost members, and the dispatch of C2 to T1. `adopt --abandon-later-decisions` says to draft again,
which can't be done once the new fleet runs.

**Cause.** `rests_on_trust` wants over a third of the survivor's newest roster among the attesters, even if the survivor's own order bears the draft out.

**Fix.** A survivor also takes a draft if its own entries lead from that ledger to its own order, register, lockouts and bars, and the draft's roster is its chain's.
It needs those entries, so one with a gap there still refuses.

**Case.** `tools_cases.a_dark_survivor_that_saw_new_keys_adopts`.
