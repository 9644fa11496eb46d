# console-9: a liar could still put off `vessel_dark`, or raise it

**How it showed.** In the simulator, after console-1 was mended:

1. A liar that alone had a vessel's signs of life gave them out at half their pace, and the vessel was heard after it died.
2. On an island, a liar's route kept a dead vessel that votes heard for good.
3. A liar's copy of a sign reached the relays before the vessel's own. They passed neither on, and the vessel was dark while it was there.
4. So was a vessel whose clock was set back, for as long as the step.
5. With no liar, a vessel of weight 0 on a thin link was dark for good at all but its four neighbours.

**Cause.** A sign counted from when it came, and was passed on only if it was news. Routes to voters were doubted only where they promised a quorum.
And a thin link can't afford links to its relays.

**Fix.** A sign counts from no later than the one before it, plus the time between their dates and an eighth. A vessel's dates slow down, and do not
step back. The author's own copy is always passed on, and each neighbour has one sign in two seconds checked for each author, which bounds forgeries too.
While no rounds are made, alarms take a voter as heard only by a link (`Node::heard`). A vessel that lacks its relays says so in its sign,
and four of its neighbours each send that along their own row.

**Tests.** `signs_of_life_that_a_liar_doles_out_keep_no_dead_vessel_heard`, `in_a_cut_a_liars_route_keeps_no_dead_voter_heard`,
`a_sign_of_life_is_passed_on_though_a_liars_copy_came_first`, `a_vessel_whose_clock_is_set_back_is_still_heard` and
`a_vessel_on_a_thin_link_is_heard_beyond_its_few_neighbours`.

**Cost.** A sign has one more field. A thin vessel's comes in up to four copies and not two. By its size, a liar of weight 0 can have every node of 480 sent
about 7 kbit/s of them. On a large island, a vessel that is there but is no neighbour is called dark. So is one of weight 0, for some minutes, if its clock goes back by
over a minute, or across its restart.

## Followers, and nodes that have just started

**How it showed.** A follower is sent neither rounds nor signs, and went by routes. A node that had just started had no earlier sign to measure from, so a liar could
play it a vessel's last two minutes. Both were left by the first fix. Their fixer also found, by reading, that a node which is catching up went by routes.

**Fix.** A follower's neighbours tell it whom they hear, within five seconds of each change, and it believes what most of them say, and never one alone. No sign counts that is dated over 20 s before
the agreed time, since its author dates none before the time that it has seen agreed. A node that is catching up hears only those that it is linked to.

**Tests.** `a_liars_route_keeps_no_dead_vessel_heard_at_a_follower`, `one_neighbours_word_keeps_no_dead_vessel_heard_at_a_follower`, `a_follower_hears_the_living_though_one_neighbour_denies_them`,
`old_signs_of_life_keep_no_dead_vessel_heard_at_a_node_that_has_just_started` and `a_liars_route_keeps_no_dead_voter_heard_at_a_node_that_is_catching_up`.

**Cost.** A new message: by its size, at most 0.8 kbit/s for a follower with four neighbours at 480, and nothing while nobody comes or goes. While a node is catching up, its alarms, which say that they are not current, call distant vessels dark.
So do all nodes' for a vessel of weight 0 whose clock and whose order are both over 20 s behind.

## Liars that are all of a follower's neighbours

**How it showed.** They said that they heard a dead vessel, and the follower raised no alarm.

**Fix.** Every four seconds a follower *hails* each vessel that has people on a turbine (`node/src/node/hailing.rs`). It sends a random tag by way of the routes, and the vessel
signs it. One that has signed no tag of the last 16 s is dark. Of other members, which no alarm turns on, it still goes by its neighbours.

**Test.** `liars_that_are_all_of_a_followers_neighbours_keep_no_dead_vessel_heard`. Its dead member was a platform, and is now a vessel that has sent a crew.

**Cost.** A new message. By its size, a follower takes about 0.2 kbit/s for each such vessel. A liar on the way can make one seem dark there.

## The last signs, at a node that has just started

**How it showed.** One liar could still play it a dead vessel's last 20 s, and as much again as the vessel's clock was fast.

**Fix.** For its first 140 s a node takes a first sign only from the vessel's own link. For any other it hails the vessel, by way of whoever passed the sign on, and the answer has the date to measure from.

**Tests.** `the_very_last_signs_of_life_put_off_no_alarm_at_a_node_that_has_just_started` and `a_node_that_has_just_started_hears_a_distant_vessel_within_two_of_its_signs`.

**Cost.** A date in an answer, and about two hails of each distant vessel at each start. If a whole fleet starts at once, a vessel on a thin link may seem dark for those 140 s.

## Signs that fall behind little by little

**How it showed.** Liars that alone passed a vessel's signs to a node could use the eighth that was allowed, and in three minutes fall 20 s behind. They could also hold back all its signs from the first, at a node that had long been running.

**Fix.** The eighth is gone. A sign counts from no later than 3 s after it was made, going by the dates since the quickest that has come. A first sign is as old as its date says. Signs that stay over 4 s late
have the node hail the vessel, and only an answer makes them count again. Each node waits a drawn time first, of up to 10 s at 480, or 96 s if the vessel's link is thin. Dates now slow down by one part in 256, so a clock that was set back costs few hails.

**Tests.** `nor_do_those_that_it_lets_fall_behind_little_by_little`, `nor_do_those_that_it_holds_back_from_the_very_first` and `a_vessel_whose_signs_only_seem_late_is_hailed_and_heard_again`.

**Cost.** A vessel whose signs are held up for over 7 s is dark, though it be by its own link. One whose clock is that far behind a node's at its first sign is dark there until it has been hailed.
While its signs stay late, 480 nodes' hails take about 8 kbit/s of a thin link, by their size, and 75 of another.

**What is left.** A date that is ahead looks like a sign that came quickly. So such liars still gain what the vessel's clock is ahead at its first sign, or is later put forward (`nor_do_they_if_the_vessels_clock_is_fast`, which is expected to fail).
To count no first sign until a hail is answered would call each vessel that begins to follow dark for over a minute, and would not cure a later step. Only hails that never stop would, and
480 nodes hailing twice a minute would take 13 kbit/s of a thin vessel's 32. Neither was tried.
