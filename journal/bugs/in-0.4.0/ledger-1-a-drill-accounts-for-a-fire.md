# ledger-1, K29, C6: revoking a key made an old drill account for everyone

**How it showed.** A drill was ended, a roll call began for a fire, and the key that had ended the drill was revoked. The muster said "All 7 are accounted for". A change of role brought the drill back too (operator8-2), and a new phone made every sighting of its owner vanish. An independent tester of the ledger and the muster found it.

**Cause.** Old signatures were judged by today's register, and the drill that came back was joined to the fire by its date.

**Fix.** Nothing is joined. A roll call's own node closes it for good once it is live with a sound end. An end that stops counting before then reopens the roll call with no answers. A sighting by an ended key shows its place and accounts for nobody. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `revoking_the_key_that_ended_a_drill_neither_brings_it_back_nor_accounts_for_anyone`, `drill_of_a_dark_vessel_comes_back_with_no_count_and_blocks_no_start_when_its_ender_changes_role`, `sighting_whose_key_is_revoked_still_shows_its_place_and_accounts_for_nobody`.

**Cost.** One small key for each roll call. While a roll call's node is out of reach, a revocation can still reopen it, with nobody accounted for.
