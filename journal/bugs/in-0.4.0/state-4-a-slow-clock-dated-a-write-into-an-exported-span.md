# state-4: a start on a slow clock dated a write into an exported span

**How it showed.** The write was dated 17 to 25 s early, and neither of two adjoining exports had it or a gap. An independent tester of observed state found it.

**Cause.** The earliest date after a start was the agreed time on the node's disk.

**Fix.** Once it has caught up, the author holds its first write's date against the fleet's time, and signs a setback. That alone failed on real processes: in a resting fleet, the agreed time that a node catches up to is itself old. So the earliest date now also follows the voters' clocks in the round that proved the node current.

**Test.** `a_write_that_a_slow_clock_dates_just_after_a_start_is_in_its_true_span_or_a_gap`, `adjoining_exports_account_for_a_write_after_a_start_on_a_slow_clock`.

**Cost.** One more batch, and a short gap, after such a start.
