# kept-9: a lost disk ends a backup's doubt

**Found by** an independent tester of the commands and observed state.

**How it showed.** A backup wrote an alarm as 0, and its dark original then wrote 90. The fleet showed 90, in doubt. The backup restarted with no `data/`, and wrote another key. In four runs of five the alarm was then 0, with no doubt and no rival.

**Cause.** `Writer::presume` takes a branch that comes during catching up for the earlier, unless it holds a start of its own that began before. On an empty disk the original's branch can come first. It was then signed as `#presumed`, which readers applied to all that the folder had ever written. A plain restart did the same to an original with a slow clock.

**Fix.** A presumption holds only for the start that signs it, and for the earlier ones that it lists: those that it can see began after the original's last write. And the first write after catching up signs that nothing more of the original is to be presumed.

**Test.** The case `commands_and_drafts.originals_later_alarm_after_its_backup_loses_a_disk`, and `no_later_start_of_the_backups_ends_the_doubt_whatever_it_has_lost_and_meets_first`.

**Cost.** One more fact after each restore. A backup that loses a disk before it has ever caught up can leave doubt where there was none.
