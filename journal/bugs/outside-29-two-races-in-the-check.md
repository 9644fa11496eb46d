# Two races in the check of writes

[Two runs](../design/checking-from-outside.md#the-first-runs-with-lists-guests-and-paths) each broke C5 by one call. A third reading of their records agrees that the node was right both times.

**Seed 880415208.** A write was sent at 173.113 s to a node whose disk was full. The node was killed at 173.373 and started at 173.430, and the client noted `disk_failed` at 173.716.
The old process gave that answer: a status that was sent at 173.066 and noted still later says `live`, and the new process saved the next write.
The check asked only whether the disk was full when the answer was noted. It now also excuses a call that was sent while it was.
That is wider by just the calls that span the restart, of which no client can tell who answered. Two near misses hold the edge: a call that is sent just after the start, and one just after the mending.

**Seed 611209038.** p024 lost its disk at 239 s, and was then live for five minutes. At 587 s, removed, it said 409, and started itself again under a new key. The next status had `has_been_live` false.
The check called a loss mended only once the check itself had started the node again, so it took this for a disk that had never been live.
A loss is now mended once the node has been seen live for 5 s before the call. That makes `writes_are_taken` stricter, since the same flaw excused a `not_current` after a node's own restart. A near miss shows it.
Two more hold the other side: a proposal that is taken on a second lost disk, and one just before the node is live.

Judged again, both records hold both checks, and every near miss is noticed. `a_lost_disk_takes_no_proposal` examines 9 and 17 calls in them, where it had 10 and 21. The rest were at nodes that had been live.
