# shift-5: a backup with no key and no data is called made

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/operating.md`: a backup holds the key, and can be put back.

**How it showed.** `node.key` and `data/` were links to a volume that was not mounted. `backup` said "Backed up" and exited 0. The copy had neither.

**Cause**, from reading the code. `copy_logs_and_small_files` takes every `NotFound` for a draft that has been renamed, and nothing checks the copy.

**Fix.** None yet.

**Test.** `shift_cases.backup_has_no_key_and_no_data`.
