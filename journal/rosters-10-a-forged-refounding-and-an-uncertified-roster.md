# rosters-10: a forged refounding passed while a new roster was final and not certified

**How it showed.** In the simulator, a stolen key's replacement was final on a node, and not yet certified. One liar and the thief certified a ledger with
the true order's hashes and without its lockout, or with stewards of their own, or a longer order, or a chain that went round the new roster. The node's check passed all four.

**Cause.** The fix of [rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md) went by the newest certified roster, by the epoch that the draft's own
ledger claimed, and by hashes that a forger can copy or outgrow.

**Fix.** The draft is held against the node's own ledger too. Its chain must pass through that roster, and if it is certified in an earlier epoch, that roster's stewards must approve.
If the node has passed its checkpoint, it can't be longer, and must have every live lockout that has not changed since.

**Tests.** Those in the simulator's `stories/refounding.rs`.

**Cost.** None to a true refounding. Whoever holds a third of the node's newest roster, such as the keys of all the lost, can still forge a later checkpoint.
