# passage-2: a member on 0.2.0 is listed with rules 7

**Found by** an independent tester of the upgrade.

**The promise.** A member's `rules` in `/v1/members` are the newest that it has said it can run. The guide has operators go by that column.

**How it showed.** In a real fleet of five, four were upgraded and brought in rules 7. `tidewatch members` then showed rules 7 for the fifth too, which had only ever run 0.2.0.
So only that node's own status says that it must be upgraded.

**Cause.** `Readiness::of` gives no less than the rules in force, and the list of members shows that.

**Fix.** The list shows `Readiness::said`. Where rules came in by announcements, a member has only those that it has announced, which it now does though they are in force already.

**Test.** `passage_cases.member_on_0_2_0_is_listed_with_rules_7`.
