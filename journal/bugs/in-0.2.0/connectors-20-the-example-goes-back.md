# connectors-20: the example edge node went back to its first speed

Found by an independent tester of the clients and connectors.

**How it showed.** After the broker restarted, 11.4 was good though the speed was 3.

**Cause.** The library's births came from a metric that was never updated.

**Fix.** The example updates it.

**Test.** `connectors_cases.example_edge_node_goes_back`.

**Cost.** None.
