# gangway-10: other platforms' plants push out a person's `unheeded`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/locks.md`: if the fleet refuses a NOT isolated that was pending, every node raises `unheeded`.

**How it showed.** T044 was moved while its operator's NOT isolated waited in a cut. The broker also carried the `false` of 20 turbines of another platform. After the cut there were 16 alarms for those, and none for T044.

**Cause.** A cut-off node sends every stranger's `false`, and the order refuses each. `api/unheeded.rs` keeps only a member's last 16, whether a plant's or a person's.

**Fix.** Repeats of one word by one speaker take one place. A member's people have 32 places, and its plants 32 others. Past that the latest alarm says that there are more, and only its time ends it.

**Test.** `isolation_withdrawals.other_platforms_plants_push_out_a_persons_unheeded`.
