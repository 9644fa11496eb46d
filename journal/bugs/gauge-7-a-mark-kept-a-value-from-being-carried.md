# gauge-7: a mark gave a backup's reading to an older deletion

**How it showed.** A key was deleted under a new signing key, and only a dark node had that. A backup from before that key set a value, took up the key, and marked the value. When the deletion came back, the value was gone (O7, O10).
A tester found it, on real processes.

**Cause.** Such a value is [written again](readings-1-a-backups-writes-under-a-later-key.md) under the present key, unless that has a later one. The mark passed for one, and then went with the value that it marked.

**Fix.** A mark of that very value no longer counts as a later one, and the value is carried over with its quality (`carry::over`).
That first missed a `fleet/` value that had a unit or an age limit, since the mark had been given those at its own, later time.

**Test.** `a_mark_does_not_give_a_backups_value_to_a_later_keys_older_deletion`.

**Cost.** None.
