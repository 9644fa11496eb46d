# keeper-5: a vessel that follows was called dark by every node

**How it showed.** A vessel of weight 1 on a thin link had a crew out. `vessel_dark` stood for as long as it followed, so nothing would have changed when it really went. A tester found it, on real processes.

**Cause.** A voter was heard only by its rounds, and a follower signs none.

**Fix.** Alarms hear any neighbour, and a vessel that has people on a turbine gives [signs of life](console-1-a-liar-kept-a-dead-vessel-heard.md) while it can't vote. Its weight still counts as out of reach.

**Tests.** The case `a_vessel_that_follows_is_not_dark`, and `a_voting_vessel_that_follows_is_heard_everywhere_while_it_has_a_crew_out`.

**Cost.** Meanwhile it costs every node what a member of weight 0 does: by the message's size, about 0.7 kbit/s.
