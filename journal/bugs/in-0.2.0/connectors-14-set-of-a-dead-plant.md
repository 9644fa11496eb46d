# connectors-14

Found by an independent tester of the bridges.

**How it showed.** A dead controller's set of alarms never turns stale.

**Cause**, from reading the code of 0.2.0. `bridge/writer.rs:269` gives an age only to a `set`, and the API takes none with an `insert` (`api/values.rs:259`).

**Open.** `connectors_cases.set_of_a_dead_plant`.
