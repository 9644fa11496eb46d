# halts-4: members of a sparse fleet of over 30 come and go (open)

Found by `swarm --unhealed`, seeds 352 and 1337. It was not shown on real processes.

**Cause.** Rounds take 3.5 s, and a far member's beats are too late to be listed. So it relies on markers, drawn every 7 s. With 30 members pleading, each takes over 5 s to cross one link at the slow path's 4 kbit/s.
Proofs come 13 to 17 s old, and lapse at 25 before the next.

**What we tried.** In a fleet of over 25, pleas also took what events leave of a lifeline's share, and a node off the grid drew markers every 2 s. Only a plea that failed was held against the neighbour that brought it. That code is in 43978bdc.
The two seeds then settled, but in 91 and 117 s of their 120, and a tree of 36 failed as before. So it was not kept.

**Test.** `far_members_of_a_large_tree_stay_live`, which is expected to fail.
