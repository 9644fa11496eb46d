# Two faults of metered nodes

Both are older than 0.4.0. Its other changes of traffic redrew two simulated stories, which then met them. Neither story was changed, and neither fix was tried on fresh seeds.

## A metered hub shed neighbours that had no other link

**How it showed.** `a_metered_hub_keeps_its_only_link_to_the_quorum` failed: the hub's leaves fell to no peers again and again, and so did not stay live.

**Cause.** A node that is lean only to save bytes kept a link that led *on* to some member. It kept a leaf's only link only once that leaf had been cut off and had come back.

**Fix.** `is_only_way_on` also holds for a neighbour whose only link this is. A link that can't carry such neighbours still sheds them. Liars can claim to have no other link, and are bounded by the cap on links as before.

## A metered guest followed an author for a moment in a calm

**How it showed.** `a_calm_fleet_sends_nothing_off_the_grid` counted 11 bytes. A trace showed a guest tell a neighbour to send it one author's signs, and take that back within seconds.

**Cause, by reading.** The answer to the guest's want had overtaken its host's push of the same sign, so the guest took the grid to have failed.

**Fix.** A node on a metered uplink waits 2 s for the push before it follows a new author. Other nodes still follow at once. The same race can cost them a few bytes, and we had no time to test a wait for every node.
