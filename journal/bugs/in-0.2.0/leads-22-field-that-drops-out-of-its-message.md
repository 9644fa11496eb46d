# leads-22

Found by an independent tester of suspected faults.

**How it showed.** A `field` that drops out of its messages stays fresh.

**Cause**, from reading the code of 0.2.0. `tidewatch/src/mqtt/mapping.rs:116-123` skips an absent field.

**Open.** `leads_cases.field_that_drops_out_of_its_message_stays_good`.
