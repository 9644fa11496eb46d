# field-10

Found by an independent tester of plants and brokers in the field.

**How it showed.** A dead sensor's reading that a second broker retains is saved as fresh when that broker reconnects.

**Cause**, from reading the code of 0.2.0. Mosquitto forwards all that it retains at each reconnection. `mqtt/v5.rs:74` has the flag cleared, so `mqtt/inbound.rs:66` sees news.

**Fix.** `--map` asks for retain flags as published, and remembers what each topic last retained. The same untimed bytes keep the date that they had, unless three come at even intervals.

**Test.** `field_gateways.reading_retained_in_a_second_broker` and `a_copy_is_no_newer_than_what_it_copies`.

**Cost.** After a gap, a sensor that retains a steady untimed value is stale for two more of its periods. A link that returns at even intervals still passes for that sensor. So does a copy in MQTT 3.1.1, of a topic that was first retained after the bridge subscribed.
