# doctor-1: a follower was told to wait

**How it showed.** A tester ran `doctor` at a node on a thin link. It said that the node had not caught up, and to give it two minutes (T7). A follower is never live, however long it is given.

**Cause.** `doctor` reads the metrics, and none said that the node follows.

**Fix.** `tidewatch_following` says so, and `doctor` names the link.

**Test.** `a_follower_is_not_told_to_wait_until_it_has_caught_up`, on made-up metrics. `a_node_serves_every_metric_that_the_alerts_and_the_dashboard_use` asks for the metric. Each fails without its half of the fix.
