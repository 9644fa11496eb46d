# A release that only a minority cited before a stall was granted after its expiry

**Found by** an independent tester of the core, on real processes (core-2).

**How it showed.** Two of four members died, and a release was asked for half a second later. When one came back, minutes after the release had expired, it was granted.

**Cause.** A recount goes by the median clock of a block's citers. The two that stayed up cited the block in time, and outvoted the one that completed the quorum late.

**Fix.** A voter cites no block that could grant what expired during a break in its own signing. [Expiry across a stall](../../design/expiry-across-a-stall.md) has the options.

**Tests.** `a_release_that_only_a_minority_cited_before_a_stall_expires_in_the_stall`, and on real processes `stalled_fleets.release_that_only_two_of_four_cited_before_a_stall_expires`.

**Cost.** A block from before the stall that carries such a proposal loses, and the rest of its load waits for a later block. A voter of 0.4.0 still cites it.
