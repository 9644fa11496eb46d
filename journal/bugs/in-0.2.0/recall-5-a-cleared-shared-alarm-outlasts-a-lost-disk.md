# recall-5: a cleared `fleet/` alarm stays after a lost disk

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/mqtt.md`: `elements` says this plant's part of a `fleet/` set whole.

**How it showed.** A plant had GAS in `fleet/alarms`, and its platform lost its disk. Once the node had caught up, the plant said `{"elements":[]}`. The set kept GAS, and was not stale.

**Cause.** `make_whole` in `bridge/writer/sets.rs` knows the plant's part only from the bridge's `.raised` file, and takes a missing file for an empty part.

**Fix.** The node knows its own part, and `vacate` takes all of it. Until the node has caught up, a whole part is not vouched for.

**Test.** `bridge_history.cleared_shared_alarm_stays_after_a_lost_disk`.

**The upgrade does not bring it back**, though a bridge of 0.2.0 leaves no such file: `vouching.shared_alarm_of_0_2_0_is_cleared_by_an_empty_part`, which needs that release's program.
