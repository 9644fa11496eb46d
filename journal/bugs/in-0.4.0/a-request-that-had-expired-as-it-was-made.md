# A request had expired as it was made

**Found by** the check of 0.4.0's promises, for a new fleet (K26), and by a simulated story, for a reboot in a cut (K27).

**How it showed.** A lockout with a crew at a fleet that had never been live was "void unless the fleet agrees by 1970-01-01". A lock-off at a node that had been long without power was dated at the time of the shutdown. Both got 202, and were refused as expired.

**Cause.** What must not be granted late is dated by a time that has surely passed. After a reboot, or before the first head, that time can be any length behind.

**Fix.** Such a node answers 503 `not_current` to the kinds of request that always expire, and signs nothing. Commands ask again for 15 s, which covers an ordinary start.
To date by the wall clock would let a fast clock stretch a release. To refuse only when the wall clock is far ahead would miss a clock that was restored to the time of the shutdown.

**Tests.** `a_new_fleet_dates_no_request_that_expires_until_it_has_a_time`, `a_node_that_was_without_power_in_a_cut_drafts_no_lock_off_until_it_can_date_one`, and on real processes `clocks.lockout_with_a_crew_is_not_dated_before_a_new_fleet_has_a_time`.

**Cost.** A node that reboots in a cut takes none of those requests until the cut ends, even if the reboot was quick and the request might have been in time.
