# connectors-13

Found by an independent tester of the bridges.

**How it showed.** A dropped alarm, or a null, leaves its set current.

**Cause**, from reading the code of 0.2.0. Only a register can be marked: `bridge/writer.rs:285,305-319`.

**Open.** `connectors_cases.dropped_alarm_leaves_its_set_current`, `connectors_cases.null_leaves_a_set_current`.
