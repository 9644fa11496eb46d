# clients8-12: a resumed stream left a stale value as good

**How it showed.** A subscriber lost its link amid the values that had turned fresh, and they turned stale again. It resumed, and was told nothing. An independent tester of the clients and connectors found it.

**Cause.** Those events carried the former digest of the sources, which matched again.

**Fix.** They carry a digest that no sources have, so such a subscriber gets `lagged`.

**Test.** `mqtt_readings.stream_that_resumes_from_amid_values_that_turned_fresh_has_lagged`.

**Cost.** None.
