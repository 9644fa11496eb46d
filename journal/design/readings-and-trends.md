# Readings and trends

An integrator found that a value had no source time, quality or unit, so a backlog looked fresh. History was a raw dump, and the
defaults kept 16 hours where they said 7 days.

**A reading that says nothing more must cost nothing more.** All sixteen codes of a step were taken, so the one for overrides,
which are rare, became an escape. A time and a quality cost 3 to 5 bytes: the escape, a byte of flags, and the time as a distance
from the batch's. A unit would cost as much again each time, so it stays with the key and is sent when it changes. The client need
not know that, since its node leaves out what has not changed. A separate key for each signal's unit would have doubled the keys.

**Stale is worked out by the reader.** If the author's node marked its readings stale, those of a platform that is cut off never
would be. It needs a limit, and sources that report only changes have none, so the limit is the client's to give.

**Idempotency keys stay in the node's own log.** In the signed state they would survive a lost disk, but every node would carry 24
bytes for every write of every other. So a repeat that straddles a lost disk can still count twice.

**A trend is worked out from the history each time.** Rollups would be quicker, and would be a second store to keep right through
gaps, backlogs and retention. We have not needed them yet, but long spans will: a real node in a debug build took 7.4 s to
find one key's 2,602 readings among 13 million updates by the same author.

**The defaults no longer name a number of days.** We could have raised the megabytes to match, but 7 days of 5,000 updates a
second is 42 GB. So a node keeps what fits, a limit in days is optional, and `doctor` says how long that comes to at the last day's rate.
