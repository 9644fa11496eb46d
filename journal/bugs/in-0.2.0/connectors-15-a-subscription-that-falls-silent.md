# connectors-15: an OPC UA subscription that fell silent left its values good

Found by an independent tester of the clients and connectors.

A server that could not encode one value sent nothing more, and gas stayed 0 and good for 55 s. The check of [field-11](field-11-a-program-loaded-again.md) finds that too. But it took 10 s, and longer among thousands of variables.

**Fix.** The session ends once a subscription's keep-alive is 3 s late, by the period that the server granted, or its sequence numbers skip.

**Test.** `connectors_cases.opcua_subscription_falls_silent`, and those in `opcua/src/pulse.rs`.
