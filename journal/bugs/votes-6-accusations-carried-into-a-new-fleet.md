# votes-6, disks-4: accusations that were carried into a new fleet discredited the honest

**How it showed.** After a fork in the stall that led to a refounding, nobody could be expelled again. The review of d77cf73 found it.

**Cause.** `migrate` kept every pending proposal. Evidence holds only in its own fleet, so the new ledger took each accuser for a forger.

**Fix.** Accusations stay behind, as do vouches and announcements, which a node makes again by itself. `adopt` names every member of the new fleet
that the node knows to have equivocated, so that the stewards can remove it.

**Tests.** `a_refounded_fleet_can_expel_though_an_accusation_was_pending_in_the_old_one`, `an_adoption_names_a_member_that_is_known_to_have_equivocated`, and the case
`a_forker_is_expelled_from_a_fleet_that_was_refounded_with_accusations_pending`.

**Cost.** A member that forked only in the old fleet keeps its vote until the stewards act, as it did before.
`a_fork_in_the_stall_before_a_refounding_costs_the_vote_in_the_new_fleet` is expected to fail. A cure would have the new ledger check the old fleet's evidence, by that fleet's epochs and keys. It has not been tried.

**Since.** `refound draft` leaves proven forkers out, and that test holds.
