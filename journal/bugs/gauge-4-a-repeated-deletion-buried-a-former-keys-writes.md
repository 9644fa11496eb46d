# gauge-4: a repeated deletion took what a backup had saved under a former key

**How it showed.** A keyed deletion was followed by an add and an alarm on a backup from before that signing key. The disk was lost, the deletion was repeated, and the keys were written again.
The backup's add and alarm were gone for good (O5, O6, O10). A tester found it, on real processes.

**Cause.** The former key's branch came first, and was given a tombstone for each write that the repeat's intent took. Those are in no batch, so they stayed when the repeat was taken out of a cell that had other writes.

**Fix.** They go with the intent, unless another intent takes the same writes (`Ours::taken_from_other_keys`).

**Test.** `a_repeated_removal_or_deletion_spares_what_a_backup_wrote_under_a_former_key`.

**Cost.** None.
