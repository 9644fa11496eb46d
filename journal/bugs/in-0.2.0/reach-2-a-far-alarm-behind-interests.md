# reach-2: an alarm from four hops away waits for a neighbour's period

**Found by** an independent tester of the core, on real processes.

**The promise.** `docs/interests.md`: urgent keys come live from every member, and a value that is taken on a period has `delayed`.

**How it showed.** In a chain of five, only the fourth had interests. The fifth restarted, and then the first raised an alarm. The fifth was live, and went on showing the old value as `good`, with no `delayed` or `incomplete`.

**Cause**, from reading the code. Routes reach three hops, so the reader has no feed for the author and subscribes nowhere. Its neighbour therefore relays nothing, and takes only excerpts, which a probe does not find. Only a node that takes something on a period audits.

For the same want of a route, history listed such an author as `absent` for ever.

**Fix.** The node tells its replica which members are *far*: heard by their own signatures, with no route. Each is subscribed to at one neighbour after another, until one brings it.
A subscription makes that neighbour take the author live, and so look for it in its turn. History counts a far author as level once all neighbours have had their turns, 20 s later than one with a route.

**Cost.** Nothing on the grid. Off it, a subscription and its cancellation for each turn, while a far author writes nothing. Longer routes were not tried: each hop is another bitmap to every neighbour, and there would still be a last one.
An author that is too far off to be seen in the rounds, and gives no signs, is not far but dark.

**Test.** `message_reach.alarm_from_four_hops_away_behind_interests`. Simulated: `an_alarm_from_beyond_the_routes_comes_live_past_neighbours_with_interests` and `an_author_beyond_the_routes_is_absent_only_while_it_is_not_heard`.
