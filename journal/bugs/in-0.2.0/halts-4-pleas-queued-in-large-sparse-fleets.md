# halts-4: members of a sparse fleet of over 30 came and went

Found by `swarm --unhealed`, seeds 352 and 1337. It was not shown on real processes.

**Cause.** Rounds took 3.5 s, and a far member's beats were too late to be listed. So it relied on markers, drawn every 7 s. With 30 members pleading, each took over 5 s to cross one link at the slow path's 4 kbit/s, if all were waiting.
Proofs came 13 to 17 s old, and lapsed at 25 before the next.

**Fix.** Pleas also take what events leave of a lifeline's share. Only a plea that fails is held against the neighbour that brought it. Off the grid, a node draws markers every 2 s once rounds take over 1.5 s, unless its link is thin.

**Test.** `far_members_of_a_large_tree_stay_live`.

**Cost.** Lifelines are fuller, within the same fifth of the uplink. Each lying member can have every node check one plea in 1.5 s.
