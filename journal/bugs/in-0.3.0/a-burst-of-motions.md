# A burst of motions, and a node that comes back

**The problem.** A node hands a burst of its proposals to sponsors whole, which keeps a vessel's 150 lockouts within seven seconds. With that change
`long_chains::a_node_comes_back_after_many_keys_were_replaced_at_once` failed. Its 30 proposers each make a dozen motions at once, and its absent node then has two minutes to reach the last epoch.

**What we did at first.** The rule for bursts was meant for crews' work, so a burst with a motion in it was left to travel as before. The story passed again, with its seed and limits untouched.

**What we didn't know.** Both changes of keys had finished in the failing run, in 16 epochs where the passing run has 15. Two minutes after its start the absent node was still in epoch 0, and we did not trace why.
A burst can hardly harm that return itself. So the story has probably found a weak spot in following a long chain, which some draws of the traffic show and this one does not. All of this is simulated.

**The cause.** A burst puts many new keys into one head, and that head's succession weighs tens of kilobytes. The fetcher expected 2 kB. It called the answer late after a second and asked the next neighbour,
until all 24 were sending the same succession, each on a sliver of the credit. It also dropped any answer that came after it had given up on the request. The node received 6 MB for a chain of 360 kB.

| With motions entrusted like any burst | Seconds until the absent node has the last epoch |
|---|---|
| As it was, seeds 1 and 101 | 116, 114 |
| An answer is taken however late it comes, seed 101 | 110 |
| And the sender has credit for 32 kB, and the wait doubles with each neighbour that owes the answer; seeds 1 and 101 to 103 | **19** on each |

Our wrong guess was that the first change would be enough. The last two changes were not run apart. The exception for motions is gone.

**Found on the way.** The story spent most of its processor time in `Roster::validate`, which checked each of the 432 keys for weakness at every motion. On a gateway that would hold up the voting thread for
about a third of a second for each motion (reckoned). A weak key begins with one of seven bytes, so the other keys are now spared the check. No verdict changes.
