# A restored node that was not live (open)

**Seen once**, in CI at 44ff62c2: `operators_word_and_a_backup_from_before_the_dead_bridge` gave up after 90 s of waiting for p001 to be live. It waits for that twice,
at the founding and after a restore. The case took 104 s where it usually takes 16, which points to the restore. It kept no log.

**Not reproduced.** The same programs then played it 1,042 times, up to 170 at once, and all held. So the cause is unknown, and may be the product's.
A case that gives up on a node now prints the end of every node's log.

**Read, and not found.** Freshness and clearance have no state that a restored node could stick in while the fleet runs: it draws a new marker every 7 s. But a restored disk may not call the roll, so this fleet of four then has no vote to spare.
If any other node had stopped signing, it would stall. That is a guess. Next time, look at whether the other three are voting.
