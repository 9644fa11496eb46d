# connectors-14

Found by an independent tester of the bridges.

**How it showed.** A dead controller's set of alarms never turns stale.

**Cause**, from reading the code of 0.2.0. `bridge/writer.rs:269` gives an age only to a `set`, and the API takes none with an `insert` (`api/values.rs:259`).

**Fix.** The bridge marks a set that has not been said for `--stale-after`. If the bridge is dead, its session has ended.

**Test.** `connectors_cases.set_of_a_dead_plant`.

**Cost.** One mark. A current set has no `stale_at`. One silent plant makes a `fleet/` set stale.
