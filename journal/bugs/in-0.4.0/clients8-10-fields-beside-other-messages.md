# clients8-10: picked fields stayed good after `offline`, and turned bad after another field's change

**How it showed.** With `field=` mappings, a device's plain will left its fields fresh. Under `absent=unchanged`, a change of an unpicked field marked them all bad. An independent tester of the clients and connectors found it.

**Cause.** A plain payload never reached the code for fields, and a message with no picked field was malformed.

**Fix.** A plain payload leaves every field absent. Under `absent=unchanged`, an object with no picked field says nothing, unless its quality is not good.

**Test.** `mqtt_readings.fields_turn_stale_after_a_plain_offline`, and `change_of_a_field_that_is_not_picked_leaves_the_others_good`.

**Cost.** None.
