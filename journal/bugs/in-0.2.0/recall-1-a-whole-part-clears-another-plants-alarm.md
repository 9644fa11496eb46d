# recall-1: a plant's whole part of a `fleet/` set clears another plant's alarm

**Found by** an independent tester of telemetry and the bridges.

**Promise.** `docs/mqtt.md`: `elements` says a set whole, and of a `fleet/` set that is this plant's part.

**How it showed.** Two plants each said `{"elements":["GAS"]}` of `fleet/alarms`. The first then said `{"elements":[]}`. The set was empty and not stale, though the second still had GAS. It takes no fault.

**Cause.** `make_whole` in `bridge/writer/sets.rs` sends a `remove`, which takes every member's insertions that its node has seen. The other bridge goes on vouching for its part.

**Fix.** The bridge sends `vacate`, which takes only its own node's insertions, and then inserts what is left. That is stored as plain removals. A node of 0.2.0 refuses it, and the set is then stale. Two bridges of one node share one part.

**Test.** `bridge_history.whole_part_clears_another_plants_alarm`.
