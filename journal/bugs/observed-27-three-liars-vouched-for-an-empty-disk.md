# observed-27: three liars made a node on an empty disk answer with nothing

**How it showed.** In a fleet of ten, three neighbours that answered first, and claimed nothing, made a node call itself caught up. Six honest ones held what it lacked.
It was found by reading the argument of [a7](a7-a-claim-that-is-never-made-good.md), which took three witnesses for honest ones.

**Cause.** Any three that said they had caught up were enough.

**Fix.** They must also have over a third of the weight, as the keepers of [streams-1](streams-1-the-only-copy-of-a-cut.md) must. At first sixteen members would do too, and sixteen liars
did it again. A node with too few such neighbours, as in any large fleet, waits for all that it has. It gives up on silent ones only if they weigh so little that they may all be liars.

**What is left.** Liars can open a node's reads if no honest neighbour is linked to it, or if its honest neighbours weigh under a third and none answers for 30 s. To the node that is just
like a few silent liars among honest neighbours, and a node that waited for those could be kept from all reads by one liar. Only signed answers from a third of the
weight, through relays, would tell the two apart. By their size those are some 3 MB for each start at 480, and they have not been built.

**So it is shown.** Such a node lists its silent neighbours as `incomplete` on every page. Once one answers, the authors of what it claimed are listed until that has come.
To list every author instead would let one silent liar turn all bridges' values stale, since an incomplete author's sessions are not believed.

**Tried.** Never to give up on a silent neighbour. The node then waits, and `neighbours_that_never_answer_do_not_keep_a_node_from_catching_up` fails. So that was undone.

**Tests.** `liars_that_answer_first_and_claim_nothing_do_not_open_an_empty_disks_reads`, `sixteen_liars_do_not_open_an_empty_disks_reads_in_a_larger_fleet` and
`nor_does_a_long_silence_of_neighbours_that_weigh_more_than_liars_can`. `reads_that_open_while_a_few_honest_neighbours_are_silent_say_so_until_they_lack_nothing` checks at every tick that no read is both unmarked and wrong.

**Cost.** After a start in a large fleet, every neighbour must answer, where three were enough. One that is silent holds a node's reads for 30 s or more, and one that
dribbles out a state which it alone has holds them for [up to eight minutes](observed-23-a-liar-that-came-and-went.md).
