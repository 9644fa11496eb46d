# connectors-13

Found by an independent tester of the bridges.

**How it showed.** A dropped alarm, or a null, leaves its set current.

**Cause**, from reading the code of 0.2.0. Only a register can be marked: `bridge/writer.rs:285,305-319`.

**Fix.** A null, a dropped message and an insert that finds the set full all mark the set, which [readers now heed](state-13-a-set-that-is-marked-stale-says.md). It is stale until it is said whole. See [the design](../../design/an-unbroken-dated-chain.md).

**Test.** `connectors_cases.dropped_alarm_leaves_its_set_current` and `null_leaves_a_set_current`.

**Cost.** The plant must say its sets whole.
