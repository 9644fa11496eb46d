# What stays open of repeats, lateness, old keys and refoundings

**Found by** a review of the known issues and the code behind them.

Each of these has two histories that no node can tell apart, and a test that is expected to fail.

| Bug | The two histories | Test |
|---|---|---|
| repeats-1: a repeated NOT isolated gets another id on a lost or old disk | That disk has no record of the key, so a repeat and a first try are the same request. To wait until the fleet has told it would hold up the first, for all of a cut. Twice costs one more word. | `repeated_retraction_on_a_lost_disk_in_a_cut` |
| K63: such a disk takes no other request until it has been live | The same two. Here twice is a second grant. Release 0.1.0 took the request and left the rest to the fleet, which [needed recalls](../outside-23-an-old-repeat-on-a-new-disk.md). What is pending in a cut protects nobody. | `lockout_is_asked_of_a_lost_disk_in_a_cut` |
| K16: a release is granted after an outage that every clock missed | Disks and clocks are just as after a restart of a second. To void what is pending at each restart of the fleet would not help a freeze, which has no restart. | `a_lock_off_expires_in_an_outage_that_every_clock_has_missed` |
| late-1: `LATE` is lost with a disk | The order is the same whether or not its votes were held up, and only that disk had seen which. To mark all that a disk has not seen would mark the whole past, at every new node. | `late_release_is_read_on_a_new_disk` |
| K17: `overdue` is late | [A clock that went back](../console-7-overdue-fell-silent-in-a-cut.md) by as long as its node was down. | `nor_does_a_clock_that_goes_back_while_the_node_is_down` |
| K62: `too_old` | [A bounded ledger](../a15-a-proposal-older-than-a-thousand-starts.md) has fewer states than there are sets of starts. A protocol that asks the archives could tell, and has not been built. | `a_proposal_that_waits_through_a_thousand_later_starts_still_gets_a_verdict` |
| K39: retired keys certify a false history | Whoever knows only that roster gets the same bytes as if its members had signed them in their day. Keys that erase their own past would not help against a copy that was taken then. Only a newer roster, from outside the forgery, can. | `retired_keys_can_not_prove_a_grant_that_the_fleet_never_made` |
| K40: the lost members' keys forge a refounding | They certify a release and are lost, or are lost and a thief signs the same. | `a_third_of_the_present_keys_can_not_forge_a_later_checkpoint` |
| K7: a refounding drops an enrolment that only a dark survivor saw | [Nothing followed it, or its revocation did](../refounding-1-the-order-is-kept.md). | `a_key_that_only_a_dark_survivor_saw_enrolled_signs` |
