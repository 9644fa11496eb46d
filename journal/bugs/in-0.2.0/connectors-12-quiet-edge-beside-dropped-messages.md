# connectors-12

Found by an independent tester of the bridges.

**How it showed.** When the broker drops Sparkplug messages, a quiet edge node's old value stays good.

**Cause**, from reading the code of 0.2.0. `mqtt/sparkplug/mod.rs:173-176` doubts only the edge node whose `seq` jumped, though all share the connection that overflowed.

**Open.** `connectors_cases.quiet_edge_beside_dropped_messages`.
