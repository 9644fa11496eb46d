# connectors-16

Found by an independent tester of the bridges.

**How it showed.** During a Sparkplug backfill of over 1,000 values, a historical one is read as the present one.

**Cause**, from reading the code of 0.2.0. History is written to the register, and the live value put back at the end (`mqtt/sparkplug/metrics.rs:99-107`). `bridge/writer.rs:396` cuts that into batches of 1,000.

**Fix.** Every batch of a backfill ends with the present value. One that must be split has no date, so its last value is stale.

**Test.** `connectors_cases.historical_value_is_read_as_the_present`.

**Cost.** History lists the present value once more for each batch. An update that went only into history would be one that 0.2.0 can't read.
