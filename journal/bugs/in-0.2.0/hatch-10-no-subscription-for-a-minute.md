# hatch-10: an OPC UA session can go a minute with no subscription

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** The bridge subscribes to `isolated`, for a `false` between two reads.

**How it showed.** A server died as the real bridge subscribed, and was back at once. In the next session its variable was false for a moment. Nothing was retracted, and the turbine stayed safe to board with a permit. If the server dies some seconds later, that `false` counts.

**Cause.** `Changes::subscribe_if_due` puts its next try a minute off, for a server that refuses. `lose_session` leaves that wait, although the session failed and nothing was refused.

**Fix.** None yet. The first failure could be tried again at once, and only later ones wait.

**Test.** `isolation_bridge_settings.brief_false_after_a_server_died_as_it_was_subscribed_to`.
