# gateways-4: the OPC UA bridge lost a change while its node was away

**How it showed.** The node was away for 70 s, and the source kept the session for longer than it had been asked to. A change from that time was never saved, and the value before it stayed good. A tester found it, on real processes.

**Cause.** While the bridge waits for its node, nothing runs on the session's thread. After a minute the library gives up its requests for changes, and with them any answer that has come.
It also stops asking once a source says that there is no subscription. Neither ended the session.

**Fix.** A request for changes that fails ends the session, and so does being held up for 30 s. The next session starts from current values.

**Test.** The case `opcua_node_is_away_for_70_s`.

**Cost.** After 30 s without the node, the changes that a source had queued are missing from the history, even if it would have kept them longer. That is counted as one drop.
