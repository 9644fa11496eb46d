# K12: a speaker was not told that only one node had their NOT isolated

**Found by** a review of the known limits. No design carries a word across a cut (K12), or out of a disk that is rolled back unseen before the word has left (K6): to every other node, both look exactly as if nothing was said. So the record of a pending retraction now has `only_here` at its node, if that is not live, or it is held or overdue. In the first seconds of a cut the node can't tell, so a client must not rely on anything short of `final`.
