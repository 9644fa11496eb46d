# observed-25: after a start of the whole fleet, reads of observed state waited up to 50 s past `live`

**How it showed.** A story of 49 nodes with one silent liar no longer settled in its 60 s, once [outside-9](outside-9-lost-disks-vouched-for-each-other.md) was mended.
Its fixer found it. It cost time, and gave no wrong answer. These figures are simulated, on geostationary links, with seed 1:

| Founding | Settled in | Now |
|---|---|---|
| 49 | 36.9 s | 21 s |
| 49, one of them silent | 60.6 s | 58.5 s |
| 480 | 72.6 s (30.6 s at d77cf73) | 41.4 s |

**Cause.** When nobody has caught up, a node needs every neighbour to say that it holds all that its own neighbours claimed. That takes two probes of each,
and they were sent one to a half round trip. With 50 neighbours that is 45 s, as long as the last resort.

**Fix.** While it waits for that, a node with over eight neighbours probes one in every turn, as long as the answers take no more than a quarter of its downlink (`replica/probe.rs`).

A neighbour that never answers still makes its neighbours, and theirs, wait for the last resort, about 39 s after `live`. That is meant: to nodes that lost their
disks together, the one slow neighbour that holds the data looks just like the liar.

**Tests.** `a_fleet_that_starts_with_no_liar_settles_within_half_a_minute`, and `a_fleet_that_starts_with_one_silent_liar_settles_within_a_minute`, which has little to spare.
The stories of `dark_vessels.rs` begin with that minute again.

**Cost.** Up to a probe a turn, of some 300 bytes, from `live` until the node has caught up.
