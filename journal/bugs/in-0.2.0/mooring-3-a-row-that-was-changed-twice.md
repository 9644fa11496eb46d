# mooring-3: a motion undoes a row that was changed twice

**Found by** an independent tester of decisions, disks and keys.

**The promise.** `docs/membership.md`: a motion is refused if one of its rows changes meanwhile.

**How it showed.** Stewards signed that T1 needs no word. Before their motion was proposed, controllers made that change themselves, and then had T1 need a word again. The motion was granted, and T1 was safe to board with no word.

**Cause**, from reading the code. `Amendment::premise` hashes only what the rows hold, so a row that is changed back passes for one that was never changed.

**Fix.** Rules 7 note the position at which each row and each key last changed or was removed, in [the annex](../../design/an-annex-for-rules-7.md), and a premise names those too. Rules 6 count nothing, so a premise of theirs holds under no later rules.

**Tests.** `premises::nor_does_a_change_undo_a_row_that_was_changed_and_changed_back`, `old_disks.motion_undoes_a_row_that_was_changed_twice`.

**Cost.** About 20 bytes of ledger for each row that has changed. A change that waits across the move to rules 7 is drafted again.
