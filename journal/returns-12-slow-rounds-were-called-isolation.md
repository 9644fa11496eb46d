# returns-12: slow rounds were called isolation

**How it showed.** With flushes of 8 s, every node heard every other and held the whole order. None was `live`, and two times in five each said `isolated`.

**Cause.** A node said `isolated` whenever a round took over 5 s. And evidence that it is current lapses after 25 s, so with rounds of over about 6 s it has lapsed when it comes back.

**Fix.** While routes lead to a quorum, a node allows for twice its last round, up to 20 s, before it says `isolated`. Until then it says `catching_up`: it has yet to confirm that it is up to date.

**Still open.** It is not `live`, and no sound change can make it so. Evidence that took over 25 s to come back says nothing of the last 25 s, and `live` promises 30 at most.

**Tests.** `nodes_that_hear_everyone_do_not_say_isolated_though_finality_is_slow`. `nodes_that_hold_the_whole_order_are_live_though_finality_is_slow` is expected to fail.

**Cost.** After a slow round, a node that is cut off beside a liar may say `catching_up` for 20 s before it says `isolated`. Neither state calls a turbine free.
