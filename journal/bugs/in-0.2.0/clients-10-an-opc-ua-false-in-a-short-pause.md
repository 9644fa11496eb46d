# clients-10: the OPC UA bridge misses a plant's `false` that falls in a short pause

Found by an independent tester of the clients and connectors.

**How it showed.** The bridge is paused for under four seconds, for three of which `Isolated` is false. Its subscription to the same variable then saves that `false` in history. Nothing is retracted, and the turbine stays safe to board on the word from before, with no alarm.

**Cause.** `Follower::follow` only polls the variable, so it sees nothing between two reads, however far apart they come.

**Open.** It could also subscribe to the variable with a queue, and retract on any `false` from that.

**Case.** `clients_cases.opcua_false_in_a_short_pause`.
