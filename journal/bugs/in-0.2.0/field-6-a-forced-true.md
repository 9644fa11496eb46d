# field-6: the OPC UA bridge took a forced `true`, or Classic's comm failure

Found by an independent tester of plants and gateways in the field.

**How it showed.** `GoodLocalOverride` and `0x18` both kept the turbine safe, and a reading under the second was good.

**Cause.** Only the severity was looked at.

**Fix.** A `true` needs plain Good. A status from 1 to 255 is read by Classic's table, for readings too.

**Test.** `field_gateways.true_that_is_forced`, `classic_comm_failure_as_a_status`, and `a_true_counts_only_if_it_is_plainly_good`.

**Cost.** None.
