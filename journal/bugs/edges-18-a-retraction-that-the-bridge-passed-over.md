# edges-18: a retraction that the bridge passed over

**How it showed.** The turbine was safe to board after the plant's last word was `false`, in two ways. Who found it was not recorded.

- The plant said it while the MQTT bridge was away, and did not retain it.
- In a cut, the plant said `false`, the operator `true`, and the plant `false` again. The operator's word was granted, and stood until the bridge had taken it back.

**Cause.** The bridge's session had no queue. And it took a repeated `false` for no news until the order said otherwise.

**Fix.** The session has a queue, and a retraction is acknowledged once the node has saved it. A `true` waits until the queue and what is
retained have been read. `/v1/lockouts` lists as `being_isolated` the turbines for which the node's own `true` is pending, and a bridge
whose plant says `false` retracts that at once.

**Tests.** The cases `no_while_the_bridge_is_away` and `no_again_behind_an_operators_yes`.

**Cost.** After each connection to the broker a `true` waits 1.5 s, or 11 s beside a plant that is never quiet. A broker's crash may bring back an old `false`, which must then be answered.
While the node is away, the bridge acknowledges all the same once 16 words have come, lest the broker stop sending. It then has the retraction only in memory, unless the plant retained it.
