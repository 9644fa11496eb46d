# observed-25: after a start of the whole fleet, reads of observed state wait up to 50 s past `live` (open)

**How it showed.** A story of 49 nodes with one silent liar no longer settled in its 60 s, once [outside-9](outside-9-lost-disks-vouched-for-each-other.md) was mended.
It costs time, and gives no wrong answer. Lockouts, writes and `?stale=true` do not wait. These figures are simulated, on geostationary links, with seed 1:

| Founding | Settles in | How the nodes caught up |
|---|---|---|
| 49 | 36.9 s | 48 by hearing every neighbour, about 20 s after `live` |
| 49, one of them silent | 60.6 s | 34 by the last resort, about 39 s after `live` |
| 480 | 72.6 s (30.6 s at d77cf73) | 285 by the last resort, about 47 s after `live`, and 137 by hearing every neighbour |

**Cause.** When nobody has caught up, a node needs every neighbour to say that it holds all that its own neighbours claimed.
- One that never answers keeps its neighbours from saying so, and so holds up theirs too. They all wait for the last resort.
- With no liar, it takes two probes of each neighbour, sent one to a half round trip. With 50 neighbours that is 45 s, as long as the last resort.

**Fix.** None yet. Giving up on a silent neighbour sooner would bring outside-9 back: to nodes that lost their disks together, the one slow neighbour
that holds the data looks just like the liar. Probing several neighbours at once should mend the second cause. It has not been tried, and would load thin links.

**Test.** `a_fleet_that_starts_with_one_silent_liar_settles_within_a_minute`, which is expected to fail. It has the fleet, the seed and the limit
with which `a_vessel_with_no_vote_is_heard_everywhere_until_it_dies_whatever_a_liar_claims` began. When it passes, put that `settle` back in `fleet_with_a_liar`.
