# connectors-19: another OPC UA server's variable was saved with a local one's value

Found by an independent tester of the clients and connectors.

**How it showed.** A reference with server index 1 gave the 777 of an unrelated variable.

**Cause.** The index and the namespace's URI were dropped.

**Fix.** Such a node is left out and counted, and a URI is resolved.

**Test.** `connectors_cases.opcua_variable_of_another_server`.

**Cost.** None.
