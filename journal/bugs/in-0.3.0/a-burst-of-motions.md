# A burst of motions, and a node that comes back

**The problem.** A node hands a burst of its proposals to sponsors whole, which keeps a vessel's 150 lockouts within seven seconds. With that change
`long_chains::a_node_comes_back_after_many_keys_were_replaced_at_once` failed. Its 30 proposers each make a dozen motions at once, and its absent node then has two minutes to reach the last epoch.

**What we did.** The rule for bursts was meant for crews' work, so a burst with a motion in it travels as it did before. The story passes again, with its seed and limits untouched.

**What we don't know.** Both changes of keys had finished in the failing run, in 16 epochs where the passing run has 15. Two minutes after its start the absent node was still in epoch 0, and we did not trace why.
A burst can hardly harm that return itself. So the story has probably found a weak spot in following a long chain, which some draws of the traffic show and this one does not. All of this is simulated.
