# vouch-1: a retained `false` that replaced an older one was missed

**Found by** whoever mended [chain-4](chain-4-a-new-retained-false-passed-for-old.md).

**How it showed.** A plant had left a retained `false`. While its bridge was away it said that again at QoS 0, and went back to its earlier `true`. The turbine was safe to board, with a permit.

**Cause.** A `false` that a subscription brought could be cancelled by the next `true`. The broker is the same whether or not it was said again, so nothing showed that it was old.

**Fix.** Every `false` retracts. The old `false`, its two waits, the notes of what each topic retains and the guesses at a broker's queue are deleted. To clear the topic instead was not built: only the plant may publish there, and others may read it.

**Test.** `hearing.retained_false_that_replaced_an_older_one`. It replaces `mqtt_bridge_restart_beside_an_old_retained_false`, which gave the bridge the same bytes and demanded safe.

**Cost.** A plant that retains `false`, against the guide, is retracted at each of its bridge's connections until that topic is cleared. It answers as it does any retraction.
