# a33: two attestations failed to meet one time in fifty

**How it showed.** It was among the known issues at d77cf73, by calculation. A liar shows one node its attestation to the true checkpoint, and another node a false one. With a third lying, the rumour of the false one misses one node in fifty.

**Cause.** Only the false one is passed on, and each node told six neighbours, once. One that had no neighbours just then told nobody, and a member's next lie replaced one that was still waiting.

**Fix.** A node tells six at once, and then the others, six in each quarter of a second, and any new neighbour for ten minutes. So the two meet if there is any way between them through honest nodes.

**Test.** `two_attestations_meet_if_there_is_any_honest_way_between_them`.

**Cost.** Up to 24 more short messages a second from each node, as its link has room, while some member attests falsely and is not yet convicted.

**A second fix.** What the fewest had been told went first. So dozens of liars that attested falsely at every checkpoint kept each lie to its first six, and the odds at what they were.
To tell 48 neighbours of every lie of 159 liars would take some 500 messages a second from each node. Now each member's first lie in ten minutes goes ahead of its others, and all of those fit in five minutes.
A node that knows of one passes on that member's attestations to true checkpoints too, so the halves come from both sides. That costs up to 24 more messages a second.
`so_it_is_though_a_hundred_do` was expected to fail, and passes. `two_attestations_meet_though_a_flood_of_lies_keeps_the_false_one_from_its_rival` tests the other half.

A node also looks up only 16 rivals of old proposals in a tick. That loses nothing which an honest node holds: one that has a rival pending compares it itself, when the other is ordered or it jumps.
A liar that hides its rival among replays has as good as not sent it.
