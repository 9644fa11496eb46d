# core-3

Found by an independent tester of rounds and keys.

**How it showed.** A platform that was dark during a change of key can't learn of it from vessels, so a supermajority stays halted.

**Cause**, from reading the code of 0.2.0. Successions are fetched only by the end that dials (`node/src/node/syncing.rs:70`, `tidewatch/src/run/rotation.rs:61`), and nobody dials a vessel. In (b) p2 refuses keys that it does not know (`node/src/node/mod.rs:168`). In (a) the vessels, who are ahead, only *ask* p2 for successions.

**Fix.** A caller whose key may not link is taken as a visitor, and successions pass whichever way is needed. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `stalled_fleets.platform_returns_after_its_key_was_changed`, `stalled_fleets.platform_returns_after_the_vessels_keys_were_changed`, `a_platform_learns_from_its_callers_of_the_keys_that_changed_while_it_was_dark`, `a_platform_that_only_live_vessels_can_reach_is_told_of_its_new_key`.

**Cost.** A node that is not current reads a bounded amount from strangers.
