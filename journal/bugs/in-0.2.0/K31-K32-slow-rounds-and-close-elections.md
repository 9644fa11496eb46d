# K31 and K32: no node is live in very slow rounds, or behind a close election

Found by a review and by the lab. [returns-12](../returns-12-slow-rounds-were-called-isolation.md) has the first account. **K31 is mended where a node is linked to a quorum. The rest is open.**

**K31.** `live` promises all that was final anywhere 30 s ago. A node proves that by a quorum of beats which rest on something of its own, and that takes two rounds. So rounds of 15 s give only evidence that has lapsed.
To let it last longer would break the promise.

**Fix.** A node whose proof is 15 s old *polls* its neighbours, if they are a quorum. Each cleared voter says from which round it has signed no beat. The link shows whose answer it is, so nothing is signed or flushed,
and the proof is good as soon as the round under way has ended. Evidence still lapses in 25 s, and a stalled fleet still has none.

**What went wrong first.** The fleet's clock took any current node to have a current round. With a poll that round may be minutes old, and in three simulated stories a node put its clock back by 60 to 142 s.
The clock now goes by the rounds' proofs alone, and a node polls for only a minute after the last of those.

**Tests.** `a_node_that_returns_while_rounds_take_a_quarter_of_a_minute_is_live_within_two`, which used to be expected to fail, `stories/slow_rounds.rs`, and those of `polls.rs`. All are simulated.

**Cost.** Two more messages in wire 10, sent every 3 s while proofs are late. A node of 0.2.0 does not answer. A node that is live by polls alone can't see that its wall clock is fast.

**Still open:** `so_do_nodes_whose_neighbours_are_no_quorum`. Answers would have to be signed and passed on. Each voter could say every 5 s that it has held some list for so long, and signed nothing above K.
At 480 that is about 100 kbit/s and 100 checks a second at every node, just when slow rounds show that it has neither to spare. That was argued, and not built.

One relative is mended. A follower that trailed by 15 s lapsed between two markers, which were 7 s apart. While it trails it now draws one every 3 s.
`a_follower_keeps_its_minute_and_fetches_no_ledger_beside_misleaders` showed that, once the slow path had changed its timing.

**K32.** While an election is open in one view, a liar's beat that was shown to one other node may have completed its verdict there. In one history that beat exists and a release has been final for 30 s. In the other it does not.
The first node holds the same events in both, so from the rounds it can't call itself live in either. Only a statement from *every* member would tell them apart. `so_do_nodes_whose_order_is_held_up_by_close_elections` is expected to fail.
