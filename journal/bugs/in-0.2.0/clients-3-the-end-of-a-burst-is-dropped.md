# clients-3: an old reading stays good if the broker drops the end of a burst

Found by an independent tester of the clients and connectors.

**How it showed.** Mosquitto has its default queue of 1,000. The node is paused for a moment, in which the plant says gas 0, 2,000 other readings and gas 90, and is then quiet. The bridge stays connected. A minute later gas is 0, and not stale.

**Cause.** `--map` learns of a drop only from the number of a later message. `save_messages` probes after a backlog only if the connection's first probe has not come back.

**Open.** The bridge could probe whenever the broker falls quiet after a backlog.

**Case.** `clients_cases.end_of_a_burst_is_dropped`.
