# votes-1: a mention meant one thing to each half of the fleet

**How it showed.** A liar sent everyone an everyday proposal, and then carried a bulky forgery under the same origin. Half of the fleet was only ever
sent a mention, filled it in with the wrong proposal, and could read nothing that cited the event. Neither half was a quorum, at 7, 64 and 480.
The review of d77cf73 found it.

**Cause.** Nobody signs a mention. A body that had been misread was asked for by `Parents`, and that answer mentioned bulky items again.

**Fix.** `Parents` is answered whole. [The slow path](../design/the-slow-path.md) ends this halt too, by itself.

**Tests.** `a_bulky_forgery_under_the_origin_of_a_pending_proposal_does_not_halt_seven` and `_sixty_four`, with the slow path closed.
On seven real processes, `a_forgery_that_half_of_the_fleet_is_only_told_of_halts_nothing`, which hangs with neither fix. The liar is `false-mention`.

**Cost.** A misread body that carries a bulky expulsion is sent again in full, up to 80 kB.
