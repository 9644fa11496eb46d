# survivors-1: a second dark survivor's bar was dropped

**Found by** an independent tester of decisions, disks and keys, as a lead.

**How it showed**, in a test of the ledger. One survivor brought a person's bar, and a supervisor answered it. A second then brought another NOT isolated of the same turbine, which only it knew of. That left no entry.

**Cause.** `Work::first_of` counted one lost bar for each turbine.

**Fix.** A lost bar names the last retraction that its survivor knows of, and counts once for that. One that may lie in a gap of its order is named by the hash of that order.

**Test.** `restoring::a_survivor_brings_a_persons_bar_once_and_only_after_a_refounding`.

**Cost.** Survivors that know different amounts can each bar the turbine once.
