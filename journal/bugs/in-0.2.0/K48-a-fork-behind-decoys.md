# K48: a forker that first signed twenty decoys kept its vote

**Known** in 0.2.0, as an expected failure. See [votes-11](../votes-11-forks-that-go-unproven.md).

**Cause.** A node passed on 14 signatures of each member for rounds far ahead, in ten minutes. That quota was also what ended their circulation. The forker spent it, and then showed each half to one node.

**Fix.** One rule, in `witness/sifting.rs`: *a stray that is news to the archive is checked, kept there, and passed on*. The archive ends the circulation, so there is no quota, and only a pace.
It replaces the early strays, the comparison of each checkpoint's signatures with those in memory, and each neighbour's own allowance of reads.
Strays have a room of their own in the archive, oldest out first. Under their heights, a liar's would have pushed out all true rounds.

**Tests.** `so_do_they_after_twenty_decoys` and `so_do_they_behind_three_hundred_decoys_each` failed before.
The bounds: `neighbours_that_flood_share_four_checks_a_second_evenly`, `what_is_passed_on_takes_a_fiftieth_of_the_uplink`, `strays_far_ahead_keep_to_their_own_room_and_the_first_to_come_go_first`.

**Cost.** While a liar signs strays, each node spends up to four checks of a sum a second and a fiftieth of its uplink. It keeps up to 128 MiB, or a 64th of the free disk, and 96 kB more for each neighbour.
With no liar, 16 simulated nodes had much the same times and traffic as before, through a cut, a return and a rush. It was not measured at 480.
No message changed. A node of 0.2.0 passes on only what it did.

**What is left.** A neighbour's strays past some thousand that wait are dropped unchecked, as a full link would drop them: `so_do_they_behind_more_decoys_than_a_node_takes_from_a_neighbour` is expected to fail.
No bound on traffic avoids that. Whether two nodes' n signatures share a place is set disjointness, which takes of the order of n bits between them, and the liar chooses n.

**Not built.** A signature for a round far above the load that carries it shows a fault by itself, so the ledger could expel for the first decoy. That is a new kind of conviction, whose proof needs the order
beside it. It is no proof of a fork, and does nothing for decoys in past rounds.
