# vouch-2: a set lacked an alarm from before its bridge's first start

**Found by** an independent tester of the bridges, as the rest of [recall-2](recall-2-a-new-bridge-vouches-for-a-partial-set.md).

**How it showed.** GAS was raised, the bridge started for the first time, and FIRE was raised. The set had only FIRE, and was not stale.

**Cause.** A first start was the one exception to the rule that a set is stale until it is said whole.

**Fix.** The exception is deleted, with the wait for the node and the reading of retained messages that had narrowed it. K18 was already cured by that rule, in [leads-18](leads-18-one-message-makes-a-set-current-that.md), so its row has left the limits.

**Test.** `vouching.alarm_from_before_a_bridges_first_start`.

**Cost.** A plant that never sends `elements` has stale sets from its bridge's first start, and not from its second.
