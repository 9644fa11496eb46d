# vouch-3: a retained copy passed for new in MQTT 3.1.1

**Found by** whoever mended [field-10](field-10-reading-retained-in-a-second-broker.md).

**How it showed.** A sensor behind a second broker retained its first reading after the bridge had subscribed, and died. Its stale value was good again when the brokers' link returned.

**Cause.** That version clears the flag of what it passes on, so the bridge did not know that the topic retains.

**Fix.** The bridge asks. A second connection subscribes to each topic that has spoken, which brings what that retains, and leaves it again. To take every message for retained was not built: it would make a steady unretained sensor stale.

**Test.** `vouching.retained_copy_in_mqtt_3`. A link that returns at even intervals sends the bytes of a living sensor at its times: `nor_is_a_copy_over_a_link_that_flaps_evenly` is expected to fail.

**Cost.** One more connection and up to 200 subscriptions a second, only at a broker with no subscription ids. A copy that comes before its topic's turn still passes.
