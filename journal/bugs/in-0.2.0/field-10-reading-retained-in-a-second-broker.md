# field-10

Found by an independent tester of plants and brokers in the field.

**How it showed.** A dead sensor's reading that a second broker retains is saved as fresh when that broker reconnects.

**Cause**, from reading the code of 0.2.0. Mosquitto forwards all that it retains at each reconnection. `mqtt/v5.rs:74` has the flag cleared, so `mqtt/inbound.rs:66` sees news.

**Open.** `field_cases.reading_retained_in_a_second_broker`.
