# field-9: a pysparkplug edge node's death was ignored

Found by an independent tester of plants and gateways in the field.

**How it showed.** After a clean shutdown its values stayed good.

**Cause.** The library gives that death its next connection's `bdSeq`, and the bridge took it for an old will.

**Fix.** Any death makes the values stale. One of another number keeps the aliases and asks for a birth, which a living edge node gives at once.

**Test.** `field_gateways.edge_node_that_shuts_down`.

**Cost.** A late will takes a rebirth.
