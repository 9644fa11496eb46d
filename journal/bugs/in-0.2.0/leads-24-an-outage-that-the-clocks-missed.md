# leads-24: an outage that the clocks missed

**Found by** an independent tester of the leads.

**How it showed.** After a power cut of the whole fleet, on clocks that had stopped, a stale release was plain `final` (K16).

**Cause.** Nothing measures such an outage.

**Fix.** A decision that was pending across its node's restart is [marked late](week-7-late-only-for-who-waits.md). It is still granted: no node can tell that outage from a restart of a second. A freeze that stops every uptime and wall clock alike leaves no trace, and is not marked.

**Test.** `suspected_losses.release_outlives_an_outage_that_the_clocks_missed`.

**Cost.** A quick restart also gives `LATE`.
