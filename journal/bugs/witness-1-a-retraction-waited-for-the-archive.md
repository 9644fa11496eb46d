# witness-1 (steward-1): behind a hung disk, a retraction waited for the archive

**How it showed.** Two testers found it, on real processes. A platform's disk hung, and the fleet made some 20,000 more decisions. Its NOT isolated was then never sent if it had an `Idempotency-Key` or named a lockout.
Such calls held the turns that all others need. The other nodes went on calling the turbine safe to board (L6).

**Cause.** With 8 MiB unflushed, a put waited for a flush, and so stopped the archive's thread. A key and an id are looked up there before anything is signed. A read that hangs did the same at once.

**Fix.** If a lookup takes a second, or its client hangs up, a plain retraction goes ahead, made from what the node has in memory. If that can't be saved, the client is told `disk_failed`.
Calls that go by way of the archive have turns of their own. A put waits five seconds at most. And `tidewatch isolated --no-longer` no longer asks after its key first.

**Tests.** The case `retractions_while_the_archive_hangs`, and `puts_and_reads_go_on_behind_a_flush_that_hangs`. The testers' story is `retractions_after_thousands_of_decisions_on_a_hung_disk`, which is played on request.

**Cost.** Behind a slow archive a retraction is ordered up to three times. The first have no key, so a repeat is not answered with them. The archive's memory grows while its disk hangs, as its queue did.

**What is left.** While reads hang, a retraction that names a lockout which has ended is sent, but gets no verdict. Nodes that hold it look its turbine up for themselves.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).
