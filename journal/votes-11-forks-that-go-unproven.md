# votes-11: forks that go unproven (open)

**How it showed.** A second branch that came 150 rounds late convicted nobody. Nor did two events of a round far ahead, or two attestations for a height that is no checkpoint, though they came together.

**Cause.** A node keeps the signatures of 128 rounds, and drops what is out of reach before it looks for a pair.

**Fix.** None has been tried. Each round's sums could be kept in the archive, which would close [a32](a32-a-branch-that-an-island-takes-late.md) too, and a pair could be checked before its reach.
The rumour of an attestation that misses one node in fifty (a33) is also as it was, and has no test.

**What no design can close.**

- A half that reaches no honest node. They all see what an honest member would have shown them.
- Any delay, on finite disks. A proof needs the first signature, and the liar can wait until that is gone.
- A retired key. An old fork and a thief's new one are [the same bytes](ten-minutes-for-an-old-key.md).
- Loss of the vote with no quorum in reach, since that is a decision.

**Tests.** `a_second_branch_convicts_though_it_comes_150_rounds_late`, `two_events_that_come_together_convict_though_their_round_is_far_ahead` and
`two_attestations_that_come_together_convict_though_their_height_is_no_checkpoint`, which are expected to fail.
