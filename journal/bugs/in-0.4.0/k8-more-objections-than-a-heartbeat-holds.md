# K8: a former platform objected for only 16 turbines

**How it showed.** An independent tester of the manual's warnings moved 20 running turbines to another platform, and locked them out. The twentieth was safe for a moment after each report, and for 9 s while the former platform was paused.

**Cause.** A heartbeat has room for 16 objections.

**Fix.** Past 16, a heartbeat objects to all of a platform's lockouts in one line, and past eight platforms to all lockouts.

**Tests.** `former_platform_objects_for_more_turbines_than_a_heartbeat_names`.

**Cost.** While that lasts, the platform's other turbines are unknown too. Nodes of 0.4.0 pass over the new lines.
