# locks-4, outside-10: a fast clock and a late grant

**How it showed.** A node with a clock ten minutes fast was cut off. A lock-off, a clear or a release that was signed there was granted ten minutes later.
The review of d77cf73 found it.

**Cause.** A node could see that its clock was wrong only while it was current, and otherwise dated by it.

**Fix.** What goes stale is dated by the last agreed time that the node has seen, and its uptime since (`fleet_clock.rs`). That can be behind, but not ahead. Uptime counts through a suspend, and is discounted by one part in 10,000 for drift. After a restart the count begins again from the agreed time on disk, so the time that the node was down, or cut off before that, makes a request older and never younger.

`dated_ahead` is in the API's documents now, and the lab's checker takes it for a cause only where the dates bear it out.

**Tests.** `a_lock_off_that_waited_ten_minutes_is_refused_though_its_nodes_clock_is_fast`, `a_fast_clock_neither_saves_nor_spoils_a_lock_off_after_a_restart_or_a_suspend`, `under_drawn_clocks_keys_disks_and_restarts_nothing_stale_or_withdrawn_is_granted`, and the cases `fast_clock_late_grant` and `wrong_clock_proposals`.

**Cost.** Such a request has about one finality less of its time, and 9 s less for each day of a cut. At a node that has not been live since it started, and had not heard the fleet for two minutes before that, a clear, release or lock-off expires whatever its clock says. So does a dispatch, after ten.
