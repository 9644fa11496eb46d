# A retraction by id was lost if it was ordered before its lockout

**Seen**, on seven real processes with no register, by `outside.short_id_retraction_of_a_lockout_that_its_node_holds`. A NOT isolated named a
pending lockout by eight digits and was ordered first. It was refused as `no_such_lockout`, or granted against the other live lockouts only,
and its own turbine could then be called safe.

**Cause.** Such a retraction used to wait in the ledger for a recall. 0b26f810 deleted recalls, so it was judged at once.

**Cure.** The ledger grants it and remembers the id. A lockout that is granted under that id begins as if its turbine's name had been retracted.
Each member has its own 256 places, so a liar can't push out another's. An id stays after it has matched, since eight digits can be made to collide.

With a register, a platform's retraction already stood for all its turbines by name. A person's had the same hole, and is remembered too. That of a node
alone is not, or a captured one could bar any turbine by naming its pending lockout.

**Not chosen.** Holding the retraction at its node until the lockout is ordered: the node may not have heard of the lockout, and may go dark.

**What is left.** A member's 257th id pushes out its first. With no register and no live lockout, a mistyped or forgotten id is now final and bars nothing, where it was refused.
