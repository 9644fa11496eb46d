# owed-4: a note that was paid retracts at the next start

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** The OPC UA bridge was stopped cleanly beside a running turbine, whose retraction was final. The turbine was isolated, locked out, called isolated by its operator and boarded. When the bridge started it retracted and raised `not_isolated`, though the variable had been true since before the lockout. The guide keeps a `false` only until the node has it.

**Cause.** `Speaker::needs_note` keeps a running plant's note for its repeats, and no stop settles them. A start hears any note as a new `false`, of whatever age.

**Fix.** A bridge that is told to stop hears no more, has its node save each plant's last `false`, and drops those notes.

**Test.** `not_isolated_in_transit.opcua_bridge_retracts_what_was_paid`.

**Cost.** A stop beside a running turbine orders one more retraction, and takes at most 30 s. A bridge that is killed still retracts at its next start. Its last `false` may have followed a proving, and the same note is left either way.

**Why that stays.** In one history the plant's last `false` comes just after a word or a proving that its node has yet to show, and the bridge is killed. In another it comes just before. The bridge's disk and the order are the same in both, and the first must retract. A date in the note would tell most apart, but only by clocks, and a wrong one would then drop a NOT isolated. This was argued, and not built. `vouching.killed_bridge_retracts_what_was_answered` is expected to fail.
