# operator-2: so did a backup from just after `refound adopt`

Found by an independent tester of the operator's tools.

**How it showed.** As [operator-1](operator-1-a-backup-from-before-the-first-start.md), in a refounded fleet.

**Cause.** `adopt` wrote a log that named no file.

**Fix.** It claims the log.

**Tests.** `operator_cases.a_backup_from_just_after_adopt_stands_by_no_word` and `…_never_signs_twice`.
