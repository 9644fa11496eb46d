# gauge-3: a repeated mark that had found no value stayed on a later reading (in part)

**How it showed.** A keyed mark was repeated on an empty disk. A later, good reading came back before the mark's first did, from a second lost disk or a backup, and ended bad (O10, O19).
A tester found it, on real processes. It was new with the fix of [record-4](record-4-a-mark-on-an-empty-disk.md).

**Cause.** The waiting mark is given to a value in place. It is in no batch, so taking the repeat out did not visit that cell. And nothing folds a former key's branch again.

**Fix.** The search for repeats now follows such a mark from its intent, as it does a deletion (`Traces::trace_intents`). A former key's branch is not given a mark from before the node had caught up until it has (`Replica::mark_former_keys`).

**Tests.** `a_repeated_mark_spares_a_later_disks_reading_that_comes_back_before_its_first` and `a_mark_is_given_to_what_a_backup_wrote_under_a_former_key_unless_it_is_a_repeat`.

**Cost.** Other nodes show a former key's value as it was until the marker has caught up.

**What is left.** A former key's value stays marked if the first comes only after that: `nor_does_that_repeat_stand_if_its_first_comes_after_the_node_has_caught_up` is expected to fail.
The first may never come, and a dead source's reading that stays good is worse, so record-4's fix stays.
