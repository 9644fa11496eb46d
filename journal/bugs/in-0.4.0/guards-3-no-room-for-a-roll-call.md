# guards-3: telemetry or one person left no room for a roll call

**How it showed.** Four telemetry tokens, or 2,118 made-up acknowledgements, left a node unable to save a sighting. An independent tester of roles and limits found it.

**Cause.** All declarations were charged to one writer, which competed like any client and had a floor of 8 KiB.

**Fix.** That writer has a reserve of 4 MiB. Each signer has a share of it, and acknowledgements give way, the heaviest signer's first. The node refuses a declaration that no draft would have said. A reader no longer stops at 32,768 keys. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `tests/cases/muster_room.py`, `greedy_clients_leave_the_reserve_for_what_people_sign`, `a_flood_of_acknowledgements_pushes_out_only_its_signers_own`, `a_year_of_daily_roll_calls_and_transfers_leaves_a_week_of_roll_calls_and_a_few_sightings`.

**Cost.** Tokens together get 10 MiB of a node, where they got 14. An acknowledgement that is pushed out can make its alarm page again.
