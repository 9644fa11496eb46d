# boarding-9a: a saved NOT isolated was refused for a key that was revoked during the cut

**Found by** an independent tester of boarding and permits.

**How it showed.** Ada signed at a cut-off node, after her key had been revoked elsewhere. It was pending, then `bad_signature`, and the turbine was safe.

**Cause.** An ended key counted only for signatures from before its end, and nothing showed a refusal.

**Fix.** Under rules 7 it counts for 30 days, on a turbine where its owner or their crew has a grant. Any other refusal raises `unheeded` at every node.

**Tests.** `bars::a_key_that_had_ended_bars_only_where_its_owner_is_at_work_and_only_for_a_month`, `boarding_cases.saved_retraction_is_refused_after_its_key_is_revoked`,
`people.a_not_isolated_that_the_order_refuses_is_an_alarm_until_it_is_said_again`.

**Cost.** The thief of a revoked key and a token can stop its owner's work for that long.
