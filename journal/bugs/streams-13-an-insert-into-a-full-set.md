# streams-13: an insert into a full set was acknowledged and dropped

**How it showed.** Seventy long alarms overfilled their set. The last five were acknowledged to the broker and never shown, even when there was room again.
The fixer of streams-9 found it, and left it as a known issue.

**Cause.** Such an insert can't wait in the broker, since the removals that would make room are behind it. So it was dropped.

**Fix.** It is flushed to a file beside the bridge's notes before it is acknowledged, and offered to the node again every second or two. A later `remove` takes it out of the file.
It is still counted in `NODE/mqtt/malformed`, since nothing else tells the fleet that the set lacks something.

**Test.** The case `insert_into_a_full_set`, which kills the bridge while the inserts wait.

**Cost.** Up to 8 MB on the bridge's disk. Past that, or while that disk is full, all mapped messages wait.
