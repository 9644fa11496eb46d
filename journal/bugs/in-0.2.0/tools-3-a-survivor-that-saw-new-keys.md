# tools-3: a dark survivor that saw the draft's attesters get new keys can't adopt

Found by an independent tester of the operator's tools.

**How it showed.** The refounding leaves out new keys for the lost members, and the dispatch of C2 to T1. `adopt --abandon-later-decisions` says to draft again,
which can't be done once the new fleet runs.

**Cause.** `rests_on_trust` wants over a third of the survivor's newest roster among the attesters, even if the survivor's own order bears the draft out.

**Fix.** A survivor also takes a draft if its own entries lead from that ledger to its own order, register, lockouts and bars, and the draft's roster is its chain's.
It needs those entries, so one with a gap there still refuses.

**Case.** `tools_cases.a_dark_survivor_that_saw_new_keys_adopts`.

**Why the rest stays.** With a gap, the survivor has only the certificate to go by, and the replaced keys could have signed one for any ledger. `one_from_before_a_certified_roster_must_owe_nothing_to_the_key_that_was_replaced` has a thief make the very bytes
that `a_survivor_with_a_gap_takes_a_sound_refounding_from_before_a_new_key` calls sound, so the second is expected to fail. `adopt` lists what such a survivor knows.
