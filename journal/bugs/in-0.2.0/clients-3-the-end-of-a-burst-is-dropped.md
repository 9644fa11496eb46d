# clients-3: an old reading stays good if the broker drops the end of a burst

Found by an independent tester of the clients and connectors.

**How it showed.** Mosquitto has its default queue of 1,000. The node is paused for a moment, in which the plant says gas 0, 2,000 other readings and gas 90, and is then quiet. The bridge stays connected. A minute later gas is 0, and not stale.

**Cause.** `--map` learns of a drop only from the number of a later message. `save_messages` probes after a backlog only if the connection's first probe has not come back.

**Fix.** When the broker falls quiet after eight messages or more, the bridge sends itself one, whose number shows a skip. It goes to a topic that plants do not listen to, or all that they said again would be the next burst.

**Cost.** One small message after each burst.

**Case.** `clients_cases.end_of_a_burst_is_dropped`.
