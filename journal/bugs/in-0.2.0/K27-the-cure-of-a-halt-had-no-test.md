# K27: the cure of a halt had no test

Found by a reader of the journal, who listed the known bugs.

**How it showed.** A liar that had forked halted a simulated fleet for good. [The search](../../design/searching-the-rounds-of-lists.md) has the account. The cure is in 0.2.0, with nothing to keep it there.

**Cause.** A node that held one unusable beat of a known forker dropped every other unless a list named it, though the rest had gone on from a quorum with that other.

**Fix.** None was needed: an answer for a stalled round is checked whatever branch it has.

**Test.** `a_stalled_round_takes_another_branch_of_a_known_forker`, which the planted bug `forkers_other_branch_dropped` aims at.

**Cost.** None.
