# bridges-1: the MQTT bridge went deaf behind a retraction that it owed

**How it showed.** A tester of the bridges used MQTT 3.1.1 and a broker that sends under 16 messages ahead. The node refused one turbine's `false`, since that had been given to another platform.
Another turbine's `false` was then never heard, and it stayed safe to board. Strangers on a shared broker did the same, and so did a node with a full disk.

**Cause.** While any retraction was unsaved, nothing was acknowledged until 16 messages waited, which such a broker never sends. The bridge went on telling its node that it listened.

**Fix.** Once a retraction has been owed for 2 s, and the node has been told again that the bridge listens, every message is acknowledged as soon as the node has answered since it came (window-4). A proposal that follows a failed one is not waited for,
so a refusal does not slow the reading either. A broker that is silent for want of an acknowledgement is not taken to have sent its whole queue.

**Tests.** The cases `deaf_behind_*`.

**Cost.** A `false` that a node which answers takes over 2 s to save is only in the bridge's memory, unless the plant retained it. If the bridge then dies, the node retracts for the gap. For a node that is away, the broker keeps it as before.
