# guards-6: a telemetry client could stop a node from asking for health reports

**How it showed.** After one `add` to `fleet/$health-wanted`, no member reported, and none had a concern. An independent tester of roles and limits found it.

**Cause.** The key had become a counter, so the node could not set it, and dropped the error.

**Fix.** A client may only delete that key. A node that can't set it deletes it first, and logs a second failure. A member with no report is a concern.

**Test.** `fleet_health.client_can_only_delete_the_request_for_reports`.

**Cost.** None.
