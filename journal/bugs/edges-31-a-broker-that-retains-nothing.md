# edges-31: the bridge reconnected for ever to a broker that retains nothing

**How it showed.** With `--map`, against Mosquitto with `retain_available false`, it connected 15 times in as many seconds. A tester of the bridges found it, on real processes.

**Cause.** Each connection publishes a retained [milestone](plant-3-an-old-queue-saved-as-news.md), and such a broker hangs up on that.

**Fix.** If a connection ends with no milestone answered, the next publishes none. MQTT 3.1.1 has no way to ask first.

**Tests.** The cases `broker_that_retains_nothing` and `broker_that_retains_nothing_in_mqtt_3`.

**Cost.** One further connection each time. A broker that dies just as it is sent its first milestone has none on the next connection, so more may be in doubt after that.
