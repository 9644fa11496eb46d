# edges-25: the example edge node's death was ignored

**How it showed.** After a restart of the broker and a rebirth, `examples/plant/edge_node.py` was killed, and its value stayed `good`. A tester of the bridges' fixes found it, on real processes.

**Cause.** Its rebirth always gave `bdSeq` 0, so the bridge rightly took its will for another life's.

**Fix.** It gives that of its will.

**Tests.** The case `example_edge_dies_after_a_broker_restart`.

**Cost.** None.
