# tools-3: a refounding dropped a restored survivor's pending lock, and said nothing

**How it showed.** A tester of the operator's tools found it, on real processes. A lock was saved in a stall. Its node was put back from a backup, and got the lock back from the other survivor. Both showed it as pending.
`adopt` listed nothing, and the new fleet never heard of it.

**Cause.** Each left it to the other. A node did not log a proposal of its own that it had only heard of, and survivors forwarded only for the lost.

**Fix.** It logs those as it does other members'. Any survivor forwards the ones that protect ([late-1](late-1-a-final-lockout-was-deferred.md)), and the author's `adopt` lists the rest.
It does not sign them again, since a thief of its key could have made them.

**Test.** The case `what_a_restored_survivor_had_saved_and_another_holds_outlives_a_refounding`.

**Cost.** None.
