# owed-1: a queued `false` with the retain flag is overtaken

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** While the bridge was away the plant said `false` at QoS 1, retained. It then cleared the topic at QoS 0 and went back to its earlier `true`. The bridge took the `false` from the queue and retracted nothing. The turbine was safe to board, and its proving stood. 0.2.0 retracts. The guide asks plants not to retain, but says that a `false` from the queue retracts.

**Cause.** `subscribe_as_published` keeps the flag on queued messages. `Topic::hear` takes a flagged message before the first probe for the subscription's retained one, unless another follows. So it is an `OldFalse`, which the next `true` cancels.

**Fix.** The first cure took a flagged `false` for live if it came before the subscription was granted, or behind ten messages. A broker that grants first still hid one. Now what is retained is fetched by a subscription with an id of its own, which is replaced at once, and every flagged `false` without that id is live. At a broker that has no such ids, every one is live if the session was resumed.

**Test.** `not_isolated_in_transit.queued_false_with_the_retain_flag`, `brokers.queued_false_comes_after_the_grant` and `queued_false_of_a_broker_with_no_subscription_ids`.

**Cost.** Two more packets for each connection. At a broker with no ids, an old retained `false` retracts at each reconnection. One that ignores a subscription's new terms can still flag a `false` that is published between those two packets as old.
