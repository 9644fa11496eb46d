# returns-12: slow rounds were called isolation, and no node was live

**How it showed.** With flushes of 8 s, every node heard every other and held the whole order. None was `live`, and two times in five each said `isolated`.
The review of d77cf73 found it.

**Cause.** A node said `isolated` whenever a round took over 5 s. And evidence that it is current lapses after 25 s, while a head took four or five rounds to order it.

**Fix.** While routes lead to a quorum, a node allows for twice its last round, up to 20 s, before it says `isolated`. Until then it says `catching_up`: it has yet to confirm that it is up to date.

We had written that no sound change could make it `live`. But the proof never needed the head, only the quorum above it, and one has the evidence below it two rounds after it was made
([Theorem 3′](../../docs/design/safety.md#8-coming-back)). So once evidence is 15 s old and no head has ordered it, a node looks for such a quorum. That also clears it to vote, and answers a read that waits.
Evidence still lapses 25 s after it was made.

Three things kept markers from coming in time. While rounds take over 3.5 s, they are now drawn every 2 s, are not saved up for every fourth round, and are shown to voters that a slow round has left adrift.

**Tests.** `nodes_that_hear_everyone_do_not_say_isolated_though_finality_is_slow`, `nodes_that_hold_the_whole_order_are_live_though_finality_is_slow` and
`nodes_that_return_while_rounds_are_slow_are_live_and_vote_within_two_minutes`. For the proof: `a_marker_proves_nothing_until_a_quorum_has_it_below_them`, `nor_until_the_round_three_below_that_quorum_is_decided`
and `a_date_is_passed_up_to_a_quorum_only_by_the_branches_that_are_cited`. The simulator holds every proof, at every step, against what was final anywhere.

**Cost.** After a slow round, a node that is cut off beside a liar may say `catching_up` for 20 s before it says `isolated`. Neither state calls a turbine free. Slow rounds have more bodies that are one of a kind.

**Limits.** No node is live while a round takes over about 12 s, or while a close election has held up the order for over 25 s. It could not then know that nothing is final elsewhere.
`a_node_that_returns_while_rounds_take_a_quarter_of_a_minute_is_live_within_two` shows the first, and is expected to fail. No test shows the second.
