# verdicts-5: a survivor's pending lockout beat one that it had never heard of

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the ledger's fixes found it, on real processes. A survivor was cut off, and saved a lockout. Elsewhere that turbine was locked out and boarded, which a refounding left out.
The first survivor started first, and its lockout was granted. The crew and the lock were refused.

**Cause.** The fix of operator-9 drops such a lockout only if its own node knows of the rival.

**Fix and cost.** See verdicts-3: a lockout that was only pending waits for the other survivors. And see late-1: any survivor that saw a lockout in force now brings it, so its author may start as late as it likes.

**Tests.** The cases `nor_does_that_of_a_survivor_that_never_heard_of_it` and `nor_if_the_survivor_that_knows_better_starts_minutes_later`.

**Open.** A rival still wins if every survivor that saw the lockout in force starts after it has gone, which is two minutes into the new fleet for one that was pending, and 10 s for a new one.
The others can't tell that from a fleet in which there was no such lockout: their disks are the same. So the only cure is to grant no lockout on any turbine while any survivor is dark, which can be days, and leaves
crews with no protection at all. A lockout of which only the lost members knew is gone in just the same way, and the stewards are shown that risk. `adopt` lists the lockout at each survivor that knows of it.
`nor_if_no_other_survivor_has_heard_of_it` is marked as expected to fail.
