# core-11: a request that was too large to withdraw

**How it showed.** A tester of the core found it, on real processes. The withdrawal of the largest change of the register was answered 400, and the change became final.

**Cause.** A withdrawal encloses the whole proposal, and has the same limit of size.

**Fix.** A withdrawal may be 768 bytes larger than any other request, which is room for one with no reason. One that gives a long reason may have to be asked again without it. Every event may carry it, and a forward of it.
At first only a change of the register was made to leave that room, as it still does. An override can't be made in parts.

**Tests.** `the_largest_change_of_the_register_can_be_withdrawn`, `so_can_the_largest_override`.

**Cost.** A change takes about 45 turbines, not 84. A light event may hold 3.3 kB, where it was 2.5, and so a liar can add that much to the order in a round. Honest events carry no more backlog than before.
