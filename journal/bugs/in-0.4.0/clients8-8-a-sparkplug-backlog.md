# clients8-8: a Sparkplug backlog passed for the present value

**How it showed.** A birth had Gas at 90. Data of five minutes before followed, and 2 was shown as good. An independent tester of the clients and connectors found it.

**Cause.** Sparkplug's times were never compared.

**Fix.** Within one birth, data from before the metric's latest time is stale, and a birth is requested unless this one was. To file it as history would have kept an old value good after a clock was set back.

**Test.** `data_from_before_a_later_value_is_stale_and_asks_for_one_birth`, and `mqtt_readings.sparkplug_backlog_behind_a_birth_is_not_good`.

**Cost.** Data from a device whose clock is behind its edge node's is stale for that long after each birth.
