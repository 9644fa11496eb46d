# gauge-9: a waiting null marked a dark member's later reading

**How it showed.** The plant said null for a `fleet/` key while its node was catching up. A dark member then wrote a good reading, which came back as bad (O3, O19). A tester found it, on real processes.

**Cause.** The bridge sent its mark only once the node had caught up. The mark had that time, and so moved to whatever had been written before it.

**Fix.** The bridge marks a `fleet/` key at once, since [such a mark now waits on the node with its own time](gauge-1-an-early-mark-was-misdated.md). The null still waits in the bridge's notes, for a value that the mark did not find.

**Test.** The case `waiting_null_marks_a_dark_members_later_reading`.

**Cost.** One more write for each such null.
