# disks-19: a removed member's proposal stayed pending for ever

**How it showed.** A vessel alone held a saved lockout of a lost machine, and the stewards removed that member. The lockout never got a verdict if the vessel had no vote.
Nor did it if the member had first been given a new key, and the vessel restarted before it had forwarded the lockout. Who found it was not recorded.

**Cause.** No node takes a removed member's proposal from a neighbour, so only the holder's own events could order it. And a starting node looked for replaced keys only among active members.

**Fix.** A holder forwards what no event has ordered of a removed member. It is under that member's present key, so it is judged as if an event had carried it:
it spends its origin, and none of the holder's 1,024 forwards. A starting node checks each held proposal against its author's key, whatever the author's standing.

**Tests.** `what_a_vessel_with_no_vote_holds_of_a_removed_member_is_refused`, `what_is_held_of_a_member_that_got_a_new_key_and_was_removed_is_refused`,
`what_a_removed_member_left_is_refused_once_and_uses_up_no_forwards`.

**Cost.** A change of the rules, and none of format. For an expelled member's proposals, see [a15](a15-a-proposal-older-than-a-thousand-starts.md).
