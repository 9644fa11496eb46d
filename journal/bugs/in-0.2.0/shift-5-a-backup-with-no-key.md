# shift-5: a backup with no key and no data is called made

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/operating.md`: a backup holds the key, and can be put back.

**How it showed.** `node.key` and `data/` were links to a volume that was not mounted. `backup` said "Backed up" and exited 0. The copy had neither.

**Cause**, from reading the code. `copy_logs_and_small_files` takes every `NotFound` for a draft that has been renamed, and nothing checks the copy.

**Fix.** A link that leads nowhere fails the backup, and `doctor` too if it is `data/`. Before the copy gets its name, it must have a key and a genesis file that can be read, and a log of decisions. That catches an empty mount point as well.

**Cost.** A folder whose `data/` is lost can't be backed up until its node has run. The command waits 15 s for the log before it fails, in case that node is starting.

**Test.** `settings_and_keys.backup_has_no_key_and_no_data`. Also `settings_and_keys.backup_is_of_an_empty_mount_point`.
