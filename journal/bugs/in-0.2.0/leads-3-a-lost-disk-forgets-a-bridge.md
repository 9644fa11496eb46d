# leads-3. A lost disk forgot a dead bridge

Found by an independent tester of earlier suspicions.

**How it showed.** The next lockout was `not_needed`.

**Cause.** No known listener meant that there was nothing to miss.

**Fix.** Only a member's first disk opens watches unasked. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `with_no_record_nothing_stands`, and the case `lost_disk_forgets_a_dead_bridge`.

**Cost.** One word for each turbine after a lost disk.
