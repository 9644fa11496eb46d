# ledger-6: a roll call from a cut vanished if its starter had been removed

**How it showed.** Bo started a roll call at a dark vessel, after the shore had removed him. When the cut ended, no roll call was under way. Setting the time back had the same effect on the roll call of a revoked key (operator8-10). An independent tester of the ledger and the muster found it.

**Cause.** An ended key counted only for what was dated before its end.

**Fix.** What protects counts whatever its date. A node that knows that the key has ended takes nothing new from it. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `roll_call_and_taking_back_from_a_cut_stand_though_their_signer_was_removed_meanwhile`.

**Cost.** None. A thief could always choose the date.
