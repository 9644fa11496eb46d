# disks-9: a proposal was acknowledged in a log whose name was never flushed

**How it showed.** After a kill between the renaming of a log and the flush of its folder, the next start answered 202
with the folder still unflushed. A power cut could bring back the former log. The review of d77cf73 found it.

**Cause.** A start flushed the file that it was about to rely on, but not its name.

**Fix.** It flushes the folder too.

**Tests.** The case `nothing_is_acknowledged_in_a_log_whose_name_was_never_flushed`, which imitates the power cut.

**Cost.** Two flushes at each start.
