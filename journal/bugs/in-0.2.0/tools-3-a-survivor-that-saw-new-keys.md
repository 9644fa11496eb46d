# tools-3: a dark survivor that saw the draft's attesters get new keys can't adopt

Found by an independent tester of the operator's tools.

**How it showed.** The refounding leaves out new keys for the lost members, and the dispatch of C2 to T1. `adopt --abandon-later-decisions` says to draft again,
which can't be done once the new fleet runs.

**Cause.** `rests_on_trust` wants over a third of the survivor's newest roster among the attesters, even if the survivor's own order bears the draft out.

**Open.**

**Case.** `tools_cases.a_dark_survivor_that_saw_new_keys_adopts`.
