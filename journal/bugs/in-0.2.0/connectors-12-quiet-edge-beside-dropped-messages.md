# connectors-12

Found by an independent tester of the bridges.

**How it showed.** When the broker drops Sparkplug messages, a quiet edge node's old value stays good.

**Cause**, from reading the code of 0.2.0. `mqtt/sparkplug/mod.rs:173-176` doubts only the edge node whose `seq` jumped, though all share the connection that overflowed.

**Fix.** A gap of any edge node ends the group's session, and all are asked for births until they answer. The bridge also keeps 32 MB of messages while its node is away, and does the same if that fills.

**Test.** `connectors_cases.quiet_edge_beside_dropped_messages`, in which nothing is now dropped, and `numbered.quick_faults`, which drops messages itself.

**Cost.** A rebirth of the whole group for each gap. After three in a row, an edge node's gaps are taken for its own until it has had none for 30 s, and the group is then asked once more.
