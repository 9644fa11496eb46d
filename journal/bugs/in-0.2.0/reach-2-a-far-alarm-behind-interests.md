# reach-2: an alarm from four hops away waits for a neighbour's period

**Found by** an independent tester of the core, on real processes.

**The promise.** `docs/interests.md`: urgent keys come live from every member, and a value that is taken on a period has `delayed`.

**How it showed.** In a chain of five, only the fourth had interests. The fifth restarted, and then the first raised an alarm. The fifth was live, and went on showing the old value as `good`, with no `delayed` or `incomplete`.

**Cause**, from reading the code. Routes reach three hops, so the reader has no feed for the author and subscribes nowhere. Its neighbour therefore relays nothing, and takes only excerpts, which a probe does not find. Only a node that takes something on a period audits.

It is open.

**Test.** `reach_cases.alarm_from_four_hops_away_behind_interests`.
