# returns-7: a liar's wants took 280 MB, for good

**How it showed.** Two liars that had been removed had left 559 MiB in a neighbour. The review of d77cf73 found it.

**Cause.** A neighbour could have 64 wants standing, of any size. Those for a round yet to come never lapsed, and outlasted the link.

**Fix.** A neighbour's wants may take 256 kB of memory in all, and the oldest make way. They end with the link.

**Test.** `wants_for_a_round_that_never_comes_do_not_fill_a_nodes_memory`: 6 MiB.

**Cost.** None.
