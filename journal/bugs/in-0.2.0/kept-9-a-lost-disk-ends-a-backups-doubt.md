# kept-9: a lost disk ends a backup's doubt

**Found by** an independent tester of the commands and observed state.

**How it showed.** A backup wrote an alarm as 0, and its dark original then wrote 90. The fleet showed 90, in doubt. The backup restarted with no `data/`, and wrote another key. In four runs of five the alarm was then 0, with no doubt and no rival.

**Cause.** From the code, and not traced. `Writer::presume` takes a branch that comes during catching up for the earlier, unless it holds a start of its own that began before. On an empty disk the original's branch can come first. It is then signed as `#presumed`, which `leave_open` applies to all that the folder has ever written.

**Open.**

**Test.** `kept_cases.originals_later_alarm_after_its_backup_loses_a_disk`.
