# locks-11, disks-6: a second verdict after a refounding

**How it showed.** A liar signed an old proposal of its own again for the new fleet. The id got a second entry, and a live lockout was called refused.
The review of d77cf73 found it.

**Cause.** An id does not cover the fleet, and the marks of what had been judged stayed behind.

**Fix.** The new genesis inherits the marks.

**Tests.** `a_decision_of_the_old_fleet_gets_no_second_verdict_in_the_new`, and its like in the simulator's `waiting.rs`.

**Cost.** The inheritance in a genesis file has a new form, and a refounded fleet's is longer by some 30 bytes for each start that the ledger remembers.
