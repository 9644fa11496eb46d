# tools-6: `adopt` and `backup` take a disk's error for a missing file, and exit 0

Found by an independent tester of the operator's tools.

**How it showed.** If `statx` of `data.draft` fails once, `adopt` says "Adopted" and leaves no `data/`. A saved alarm and a lockout that got 202 never reach the
new fleet. Other single errors leave out `observed.log`, or history. `backup` says "Backed up" with no history, or with no database.

**Cause.** `Path::exists` is false on any error, in `Swap`, `Segments::link_into`, `Segments::copy_closed` and `backup::copy`. `Segments::list_where` drops the
errors of a listing.

**Fix.** `adopt`, `backup` and `join` take a file for missing only if the disk says so, and a copy of history fails if it can't list all of it.

**Cases.** `tools_cases.adopt_keeps_what_was_saved_though_it_can_not_look_at_a_folder`, `tools_cases.a_backup_that_can_not_list_the_history_is_not_called_done`.
