# connectors-17

Found by an independent tester of the bridges.

**How it showed.** Each historical Sparkplug message counts the live reading once more in the trend.

**Cause**, from reading the code of 0.2.0. `mqtt/sparkplug/metrics.rs:101-107` puts the live value back as a new good reading.

**Open.** `connectors_cases.backfill_spoils_the_trend`.
