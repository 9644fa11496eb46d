# bridges-12: nobody was paged for a retraction that only a cut-off platform knew of

**How it showed.** A tester of the bridges saw it by reading.

**Cause.** `TidewatchCrewAlarm` heeds only live nodes, since to any other every vessel is dark. A retraction that is pending in a cut raises `not_isolated` at no live node.

**Fix.** The gauge `tidewatch_alarms_unordered` counts those alarms, and the alert heeds it at every node.

**Tests.** The case `cut_off_platform_tells_the_monitoring_of_a_retraction`, and one in `alerts.test.yml`.

**Cost.** One more series for each node. Prometheus must still be able to reach the platform.
