# connectors-3: the OPC UA bridge ignored a `false` that was uncertain, or from a server under test

Found by an independent tester of the clients and connectors.

**How it showed.** A proved turbine stayed safe for 70 s of such a `false`.

**Cause.** As much was asked of a `false` as of a `true`.

**Fix.** Any `false` that is not Bad retracts, and is heard before the server's state is asked for. So does a 0 or a text that says so. Bad stays silence, or a controller that is switched off would defeat every proving.

**Test.** `connectors_cases.opcua_false_that_is_uncertain`, `opcua_false_of_a_server_under_test`, and `any_false_counts_unless_it_is_bad`.

**Cost.** None.
