# verdict-5: after a restart in a cut, a request has expired before it is made

**Found by** an independent tester of the core.

**How it showed.** A node restarted in a cut, with every clock right. It answered 202 to a release, with an `expires_at` that had already passed. The link came back at once,
and seconds later the release was refused as `expired`. By the code so is all that expires, such as a dispatch or the revocation of a lost phone's key, once the cut is older than its span.
No guide says so.

**Cause.** What goes stale is dated by `FleetClock::read`, the last agreed time plus the uptime. A restart loses all the uptime since the cut began, and not only the time for which the node was down.

**Fix.** The node keeps that reading in its archive every ten seconds, and counts on from it until it sees the fleet go on. Only the time for which it was down is still lost, so a request that is made in a cut after a long outage can still expire early.

**Test.** The case is `clocks_and_slow_links.a_fresh_release_after_a_restart_in_a_cut`.

**Why the rest stays.** A node that was down for ten minutes has the same disk and the same wall clock as one that was down for a second while that clock jumped ten minutes ahead. To date by that clock gives the second a release that can be granted ten minutes late,
which `a_fast_clock_neither_saves_nor_spoils_a_lock_off_after_a_restart_or_a_suspend` forbids, and so it does to refuse the request. `a_fresh_lock_off_is_granted_after_a_long_time_down_in_a_cut` is expected to fail.
