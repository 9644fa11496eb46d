# connectors-17

Found by an independent tester of the bridges.

**How it showed.** Each historical Sparkplug message counts the live reading once more in the trend.

**Cause**, from reading the code of 0.2.0. `mqtt/sparkplug/metrics.rs:101-107` puts the live value back as a new good reading.

**Fix.** A trend counts a reading once if its author writes it again with the same source time and number. That goes for a new OPC UA session too.

**Test.** `connectors_cases.backfill_spoils_the_trend` and `a_present_reading_that_is_written_again_after_a_backfill_counts_once`.

**Cost.** Two equal readings in a row, of one source time, count as one.
