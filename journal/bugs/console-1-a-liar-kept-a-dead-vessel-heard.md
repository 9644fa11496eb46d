# console-1: a liar kept a dead vessel heard

**How it showed.** One liar claimed a route to a dead vessel of weight 0, and no node raised `vessel_dark`. The review of d77cf73 found it.

**Cause.** Routes were doubted only for voters, who can be seen to sign rounds.

**Fix.** A member of weight 0 is in reach only by a link of this node's own, or by a recent *sign of life* (`node/src/node/signs_of_life.rs`). Links alone would
not do, since in a large fleet most nodes have none to it. Unless it is linked to everyone, it signs the time every three seconds, and that takes both of
the grid's paths. Each sign must be later than the last, and within two minutes of this node's time. [console-9](console-9-signs-of-life-doled-out.md) keeps a liar
that alone has some from doling them out. A follower is sent none, and asks its neighbours.

**Tests.** `a_vessel_with_no_vote_is_heard_everywhere_until_it_dies_whatever_a_liar_claims`, and the case `dark_vessel_and_one_liar`.

**Cost.** A new message. By its size, every node takes about 0.7 kbit/s, and a signature to check every three seconds, for each member of weight 0.
