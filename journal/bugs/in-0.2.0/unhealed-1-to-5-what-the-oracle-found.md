# unhealed-1 to 5

Found by the simulator's fleets that are never healed, while [the slow path](../../design/the-slow-path.md) was being built. None was shown on real processes. Each test is in `sim/tests/stories/sparse.rs`.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | A lean node whose only neighbour was a guest lost its link | It pushed all that it had to the guest, which banished it for flooding | A neighbour that is unfed may push a lifeline's share | `a_guest_does_not_banish_the_neighbour_that_has_no_other_way` |
| 2 | Members two hops from a quick quorum were never live | A dozen rounds passed while a summary travelled, so each took the other for far behind | Lifelines and pleas allow for 48 rounds, and a wide link that stays behind is judged too | `members_far_from_a_quick_quorum_keep_up_with_it` |
| 3 | Rounds took 6 s where two halves met at two guests | Each had whole rounds from its host, so neither opened a lifeline to the other | What an unfed host sends is no push | `two_halves_stay_live_though_they_meet_only_at_two_guests` |
| 4 | A star of 38 guests had made no round two minutes after a cold start | The hub offered words to six neighbours, and changed one every 3 s | Neighbours with two links or fewer take turns of their own, six a second | `a_star_of_many_guests_starts_from_cold` |
| 5 | A lean node never found the one platform in its reach | Dials are drawn by weight, and that platform had none | With no quorum, half of the probes go to members with no weight | `a_vessel_finds_the_one_platform_in_its_reach_though_that_has_no_weight` |

**Cost.** A liar that says it is unfed may push an eighth of a lean node's downlink before it is banished, if that is more than 1 kB a second.
