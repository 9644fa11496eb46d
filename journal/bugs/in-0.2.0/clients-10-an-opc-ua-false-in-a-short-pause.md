# clients-10: the OPC UA bridge misses a plant's `false` that falls in a short pause

Found by an independent tester of the clients and connectors.

**How it showed.** The bridge is paused for under four seconds, for three of which `Isolated` is false. Its subscription to the same variable then saves that `false` in history. Nothing is retracted, and the turbine stays safe to board on the word from before, with no alarm.

**Cause.** `Follower::follow` only polls the variable, so it sees nothing between two reads, however far apart they come.

**Fix.** The same session subscribes to the variable with a queue of 300, and any `false` from there retracts. A `true` is still taken only from a read. A server that refuses the subscription is only read, which is logged each minute.

**Cost.** One more subscription at the server.

**Case.** `clients_cases.opcua_false_in_a_short_pause`.
