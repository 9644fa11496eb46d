# outside-9: nodes that lost their disks vouched for each other

**How it showed.** Four of them met first, called themselves caught up, and once live answered reads with nothing. The review of d77cf73 found it.

**Cause.** Any neighbour was a witness, at any time.

**Fix.** An answer to a probe says whether the speaker has caught up, and has flushed what it took to. Only three such count, asked once this node is live.
After a start of the whole fleet there are none. A node then needs all that every neighbour claimed, when each of those can say the same, or when
they are all the members. The last resort, of 45 s or so in which nothing comes, runs only while the node is live.

That changed when probes fall, and showed that a node whose uplink is full was up to 4.0 s behind at its neighbours, in simulation. Probes now give way to queued pushes, and it is 3.0 s.

**Tests.** `nodes_that_lost_their_disks_together_do_not_vouch_for_each_other`, and the cases `lost_disks_together` and `lost_disks_together_geo`.

**Cost.** One byte in each answer. Reads wait a few round trips past `live`, and after a start of the whole fleet for two probes of every neighbour.
A node that is never live never calls its observed state caught up.
After a start of the whole fleet the wait is long: founding 480 settles in 73 s where it took 31, in simulation. That is [observed-25](observed-25-slow-reads-after-a-start-of-the-whole-fleet.md).
