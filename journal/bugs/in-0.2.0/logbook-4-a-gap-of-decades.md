# logbook-4: a new disk on an unset clock leaves a gap of decades

**Found by** an independent tester of the record of requests.

**Promise.** `docs/limits.md`: a lost disk leaves a gap from its last known write to the next disk's first.

**How it showed.** A real node on a new disk saved one reading while its clock was 20 years slow. After the clock was set, history listed a gap that ran for 20 years into the future. Nothing is lost, but no true gap of that author can be told from it.

**Cause.** `label` in `history/lost_disks.rs` lengthens a gap by as much as its two times cross. The disk's later writes, on a right clock, never shorten it.

**Fix.** The author signs when its clock is put right, as for [tally-2](tally-2-exports-miss-a-slow-clock.md), and the gap ends there. No reader could work that out: the next write may be long after.
A clock that never leaps keeps the wide label, since it may have been the old disk's that was fast.

**Test.** `history_gaps.new_disk_on_an_unset_clock_leaves_a_gap_of_decades`.
