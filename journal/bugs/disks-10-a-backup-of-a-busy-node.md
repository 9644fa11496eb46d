# disks-10: a backup of a busy node lost history, and left out the archive of a former fleet

**How it showed.** A restored node had 15 of 65 updates in its history and listed no gap. No backup held
`fleet-ID/data/archive.sqlite`. The review of d77cf73 found it.

**Cause.** History could be copied before the observed log, so a segment that closed between the two was in neither. And
files were left out of the walk by name, in every folder.

**Fix.** History is copied after the log, as far as that log, and a segment that is thinned meanwhile is copied in its
new form. Only the databases in `data/` itself are left out of the walk.

**Tests.** The case `history_from_a_backup_of_a_busy_node_is_whole_or_shows_its_gap`, and
`a_backup_has_the_archive_that_a_refounding_left`.

**Cost.** None.
