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

**What is left.** A node that has just started, or has not heard the vessel for long, has no earlier sign to measure from. A liar can play it the
vessel's last two minutes, once. A follower is sent neither rounds nor signs, and still goes by routes; its alarms say that they are not current
(`a_liars_route_keeps_no_dead_vessel_heard_at_a_follower`, marked as expected to fail).
