# leads7-15, K28: a lock that was on a turbine with no report for under a second could page nobody

**Who found it.** An independent tester who played the known faults.

**How it showed.** Six to eight of ten such locks paged.

**Cause.** The node looked at its alarms once a second.

**Fix.** The node notes each such lock as it is ordered, and each lock of someone who was not sent there. The next look raises it.

**Tests.** `lock_that_is_off_again_at_once_pages_if_its_turbine_has_no_report`.

**Cost.** None that we measured. Other alarms that are no incidents are still sampled: a silence that ends before the node's next proof, a deadline that is extended within a second of passing, and two locks of one person that overlap for under a second.
