# plumb-5: a lost disk's gap grows at a later setback

**Found by** an independent tester of the last fixes to telemetry, history and stalls, on ba6ad551.

**Promise.** `docs/history.md`: gaps are the spans in which updates may be missing, since nobody in reach has them.

**How it showed.** A real node began on a new disk while its clock was 25 s slow. A later span was exported whole. Then the clock was unset for one reading and put right, and all of that span was a gap. With a right clock on the new disk it stayed whole.

**Cause**, from reading the code. If the new disk began before the old one's last date, `lost_disks::gaps` ends the gap at the first leap since, however long after. A step of under 30 s has no leap of its own, nor has a clock that crept, so it takes a later one's. No update is hidden, but every bucket of a trend in between would be marked.

**Fix.** Only the setback that the new disk itself began with ends its gap. Only readers change.

**Test.** `history_clock_steps.lost_disks_gap_grows_at_a_later_setback`.
