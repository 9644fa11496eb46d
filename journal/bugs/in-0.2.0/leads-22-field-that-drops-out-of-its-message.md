# leads-22

Found by an independent tester of suspected faults.

**How it showed.** A `field` that drops out of its messages stays fresh.

**Cause**, from reading the code of 0.2.0. `tidewatch/src/mqtt/mapping.rs:116-123` skips an absent field.

**Fix.** A field that has been left out is marked after 30 s, unless it comes again. `;absent=unchanged` is for gateways that send only changes.

**Test.** `suspected_losses.field_that_drops_out_of_its_message_stays_good`.

**Cost.** Those gateways' mappings need that setting.
