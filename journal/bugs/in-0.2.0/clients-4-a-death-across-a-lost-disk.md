# clients-4: a dead Sparkplug edge node's value stays good after the node loses its disk

Found by an independent tester of the clients and connectors.

**How it showed.** While the node is down, an edge node gives one more value and dies. The node returns on an empty disk. A minute later another node shows that value as good, and not stale.

**Cause.** A death marks only the keys in `Session::written`. `Writer::apply` notes a key before its batch is posted. The lost disk then begins a new session, which empties that list, and `post` sends the batch again under the new session.

**Fix.** A key is noted when its batch is given a session, at each try. It costs nothing.

**Case.** `clients_cases.sparkplug_death_across_a_lost_disk`.
