# a34: a forked stream with no batches between its halves

**Not mended: two such signatures prove nothing.** It was among the known issues at d77cf73.

**How it showed.** A liar signs one branch of its stream only at odd places, and the other only at even ones. Where they spread as patches or pages, no node holds the batches between two signatures, and there is no proof.

**Why.** An honest author signs snapshots at many places, and any two differ. Whether the later follows from the earlier is a fact about the batches between them, and the liar may show those to nobody: it can hand out
each branch as pages, just as an honest node does for a neighbour that was away. What honest nodes then hold is what they would hold of an honest author who wrote other batches in between, so a rule that convicted here could convict that author.
To take no snapshot without every batch before it would close this, and would make a return cost all that was written meanwhile, which breaks the two minutes.

**What holds.** One honest node with the batches between, up to 1,024, [has a proof](../../docs/reference/promises.md#which-equivocations-are-proven). States converge either way. The liar gains nothing, since it may write what it likes under its own name.

**Tests.** `a_fork_that_signs_no_place_twice_is_proven_and_the_same_stream_unforked_is_not` shows what can be proven.
