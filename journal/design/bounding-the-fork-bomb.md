# Bounding the fork bomb

**Problem.** A stall doubles every account of branches, the liars' too. They could fill the wider accounts, have an honest member build on that, and so stall the fleet again, without end.
[Three cures had been looked at](forks-under-lists.md). The options below were worked on paper, and only the last was built.

One forker's events form a chain, since a list names one beat of each member. So the growth takes two forkers, whose lists each name a beat of both: a tree that doubles every two rounds.

| Option | Why not |
|---|---|
| Open an account only for an event that has had no rival for 2Δ | What is that old at one node is not yet so at another. The wait must shrink by 2Δ with each round below, so it starts at minutes. |
| Cite only a list that a quorum has echoed | It ends the bomb, and costs every lockout a round. |
| Limit the variants that are reached through known forkers alone | Who is known differs between nodes and grows, so the limit must widen too, and liars can drive that. |
| Stop widening at some fixed figure | Liars could then halt the fleet for good. |
| **Take no event that rests on many variants of its own author's** | **Chosen.** It needs no knowledge of who else forks, and no honest event breaks it. What honest events rest on no longer depends on the accounts, so the widening can stop. |

We first allowed two variants, as a twin has. `Restarts` then halted in its second history: a member had lost its disk, and the quorum needed a liar that had forked three ways.
Ten is what a forker can have a node take by itself, and the model's tests pass with it. A liar that has signed more can no longer complete a quorum, which it was always free not to do.

With an end to the widening, a branch has to be charged to an honest member if one rests on it. Gossip had charged a list only to the beats just above it, and tried only the four sponsors
with the lowest ids. It now hands sponsors down, and takes the one with most room. No simulated story reaches that limit.

**What is left.** [The bound](../../docs/design/safety.md#10-forks) is exponential in the number of forkers, and we believe that dozens can come near it. We found nothing short of a reliable broadcast that would end that.
Nor does the rule prevent a first stall.
