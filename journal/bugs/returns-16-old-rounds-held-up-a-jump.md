# returns-16: old rounds held up a jump

**How it showed.** CI found it, in two simulated stories. Nodes that returned beside a download were not live in half a minute, and a follower took 90 s over a ledger.

**Cause.** [The fix of returns-9](returns-9-chasing-checkpoints.md) has neighbours keep more rounds. Repair and the slow path had always asked for a returning node's old rounds, in vain.
Now they were answered, and the answers took half of the link from the ledger.

**Fix.** A node that is behind repairs nothing while every neighbour that is ahead has a certificate worth a jump. The slow path waits while a ledger is coming.

**Tests.** `nodes_that_return_beside_a_download_are_live_within_half_a_minute_and_stay_near` and `a_follower_fetches_a_ledger_larger_than_one_neighbours_allowance`, where it now takes 73 s.

**Cost.** Neighbours that all claim such a certificate falsely leave a node only the slow path.
