# sessions-1: a client could write a node's list of sessions

A lead of an independent tester of the connectors.

**How it showed.** With `--map scada/=p001/` a plant could write `p001/$sessions`. A list that names a dead bridge's session makes its readings good again, and a counter there keeps the node from writing any.

**Cause.** It was an ordinary key.

**Fix.** The API refuses every update of it but a deletion, after which the node writes it again.

**Test.** `no_client_writes_the_nodes_list_of_sessions`.

**Cost.** None.
