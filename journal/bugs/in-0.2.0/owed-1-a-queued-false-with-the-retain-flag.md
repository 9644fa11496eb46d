# owed-1: a queued `false` with the retain flag is overtaken

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** While the bridge was away the plant said `false` at QoS 1, retained. It then cleared the topic at QoS 0 and went back to its earlier `true`. The bridge took the `false` from the queue and retracted nothing. The turbine was safe to board, and its proving stood. 0.2.0 retracts. The guide asks plants not to retain, but says that a `false` from the queue retracts.

**Cause.** `subscribe_as_published` keeps the flag on queued messages. `Topic::hear` takes a flagged message before the first probe for the subscription's retained one, unless another follows. So it is an `OldFalse`, which the next `true` cancels.

**Fix.** A flagged `false` is live if it comes before the subscription is granted, or if ten messages did. A broker that is set to send fewer at once, or that grants before it sends its queue, can still hide one. The whole cure is to fetch what is retained only behind the queue.

**Case.** `owed_cases.queued_false_with_the_retain_flag`.
