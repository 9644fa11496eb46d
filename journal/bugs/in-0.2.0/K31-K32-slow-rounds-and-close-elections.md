# K31 and K32: no node is live in very slow rounds, or behind a close election

Found by a review and by the lab. [returns-12](../returns-12-slow-rounds-were-called-isolation.md) has the first account. **Both are open.**

**K31.** `live` promises all that was final anywhere 30 s ago. A node proves that by a quorum of beats which rest on something of its own, and that takes two rounds. So rounds of 15 s give only evidence that has lapsed.
To let it last longer would break the promise.

A proof that needs no round is possible: a quorum of cleared members each sign, after the asker's nonce, that they have signed no beat of round K. 43978bdc built it as an unsigned *poll* of neighbours that are a quorum, which kept seven live in rounds of 15 s. At first it put nodes' clocks back by up to 142 s. It was [undone](cures-of-stalls-that-were-undone.md).
Slow rounds come of starved processors, all nodes then need the proof at once, and each would have to check a statement of every voter every few seconds. And a mistake in it would call a turbine safe.

One relative is mended. A follower that trailed by 15 s lapsed between two markers, which were 7 s apart. While it trails it now draws one every 3 s.
`a_follower_keeps_its_minute_and_fetches_no_ledger_beside_misleaders` showed that, once the slow path had changed its timing.

**K32.** While an election is open in one view, a liar's beat that was shown to one other node may have completed its verdict there. In one history that beat exists and a release has been final for 30 s. In the other it does not.
The first node holds the same events in both, so from the rounds it can't call itself live in either. Only a statement from *every* member would tell them apart. `so_do_nodes_whose_order_is_held_up_by_close_elections` is expected to fail.
