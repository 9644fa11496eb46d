# core-4

Found by an independent tester of rounds and keys.

**How it showed.** When the grid's relay dies and the voters are linked through a platform with no vote, rounds go on and nothing is ever final.

**Cause**, from reading the code of 0.2.0. Only a relay gives cargo its second hop (`node/src/rounds/gossip/parcels.rs:102`), and any other node passes it to one heir in each line (`:134`). A dead relay is never replaced. Beats and lists are fetched when they are lacking, and so rounds go on. But a stuck member *waits* for the first-ranked candidacy (`order/src/conduct.rs:311`) and asks only for the first-ranked *list* (`gossip/needs.rs:168`). So no candidacy is cited by a quorum.

**Fix.** After four rounds with no head every node, voter or not, asks for the first-ranked candidacy and that of the first who is heard. A node to which pushes bring no quorum also has lifelines, which pass on all events. See [the slow path](../../design/the-slow-path.md).

**Tests.** `stalled_fleets.no_head_when_the_relay_dies`, `stalled_fleets.no_head_behind_a_platform_with_a_full_disk`, and the story `heads_go_on_through_a_platform_with_no_vote_when_the_relay_dies`.

**Cost.** Two more wants a round while candidacies go astray, and up to a fifth of the uplink while lifelines are open.
