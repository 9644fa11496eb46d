# connectors-15: an OPC UA subscription that fell silent left its values good

Found by an independent tester of the clients and connectors.

A server that could not encode one value sent nothing more, and gas stayed 0 and good for 55 s. The check of [field-11](field-11-a-program-loaded-again.md) finds that too. In `connectors_cases.opcua_subscription_falls_silent`, on real processes, the old value is now good for 10 s. Keep-alives are still not looked at.
