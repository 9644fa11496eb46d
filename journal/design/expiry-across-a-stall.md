# Expiry across a stall

**The problem.** A recount asks whether the median of a block's citers met a deadline. [A tester showed](../bugs/in-0.4.0/a-release-that-a-minority-cited-before-a-stall.md) that just over a third of the weight, citing before a stall, then frees a turbine however long the stall lasts.
The limit that we had accepted was narrower: a whole quorum votes in time, so that the decision may have been final at a dark member.

Only the last option was built. The others were dropped by argument.

| Option | Outcome |
|---|---|
| A recount needs a whole quorum in time | It changes the voting rule. One liar in a bare quorum could then have anything refused as expired. |
| A voter never cites a block with a proposal that has expired by its clock | An expired proposal must still be ordered, to get its verdict. |
| The same, only if the block's own time is before the expiry | A liar can keep an expiry between the signing and the citing of every block, and so stop all heads. |
| The same, unless the block's author was past the expiry too | The author's clock is its own word. |
| A voter cites nothing in its first rounds after any stall | Every stall would cost two rounds, for stops too, though few stalls have an expiry in them. |
| **A voter leaves out a block only for an expiry that passed during its own break** | Chosen. It is in `rounds/voter/breaks.rs`. |

A *break* is a start, or a wait between two round blocks of twice the median of the last seven. That is at least 5 s, so that an idle round is none, and at most 60 s.
A fixed 5 s would have made every slow round a break, and given liars the attack of the third row. After a break, authors leave the same proposals out of their loads until agreed time has passed the expiry, so that their blocks are cited.

In the simulator, among 4, 7 and 28 members, a release that lasts 15 s was granted after a stall of 17 s in at least 12 of 18 seeds before, and in none after. After a stall of 7 s it is still granted.

## What is left

- A whole quorum that cited the block in time still grants it, however late the election ends. [That can't be helped](time-after-a-reboot.md#what-stays-a-limit). Only the proposing node marks it `LATE`.
- The citation that completes a quorum can be late by a wait that is too short to be a break: about 6 s in a healthy fleet.
- A liar, or a node of 0.4.0, may cite late, and then counts as if it had been in time.
- A forward gives no deadline for the proposal that it encloses. By reading, only a proposal that protects can be granted through a forward, so no turbine is freed that way.
