# B28: a node with interests had a concern a whole period late

**How it showed.** The guide promises a concern within about a minute. An independent reader of the promises saw that `$health` is not an urgent key.

**Cause.** The words that make a key urgent are part of the wire format, and `$health` has none.

**Fix.** When its concerns change, a node also writes its report to `$health-alarms`, which is urgent by its name. A reader takes the later of the two.

**Test.** `fleet_health.concern_reaches_a_node_that_takes_the_member_only_once_an_hour`.

**Cost.** About 300 bytes more for each change of concerns, and in each member's urgent snapshot (reckoned).
