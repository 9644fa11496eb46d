# verdicts-5: a survivor's pending lockout beat one that it had never heard of (partly open)

**How it showed.** A tester of the ledger's fixes found it, on real processes. A survivor was cut off, and saved a lockout. Elsewhere that turbine was locked out and boarded, which a refounding left out.
The first survivor started first, and its lockout was granted. The crew and the lock were refused.

**Cause.** The fix of operator-9 drops such a lockout only if its own node knows of the rival.

**Fix and cost.** See verdicts-3: a lockout that was only pending waits for the other survivors.

**Test.** The case `nor_does_that_of_a_survivor_that_never_heard_of_it`.

**Open.** It still wins if whoever brings the left-out lockout starts over two minutes after the new fleet is live, and so does a lockout that is asked for anew. To wait without end would let one dark vessel
hold up lockouts for days. A lockout that its node last saw in force does not wait at all, though it may have been released and replaced unheard. `adopt` lists the left-out lockout at each survivor that knows of it.
To close this, a refounding would have to carry what is final and not certified. That has not been tried. `nor_if_the_survivor_that_knows_better_starts_minutes_later` is marked as expected to fail.
