# connectors-8: after two new keys, a reading got its first key's age limit back

**How it showed.** A new disk took a key's unit away before it had caught up. The reading then had the first key's limit and not the second's, and never turned stale. A tester of the bridges found it, in a random run.

**Cause.** To take the unit away, the node buried the first key's value and copied its limit.

**Fix.** A private key's cell [copies nothing from a former key](what-a-cell-says-of-a-unit.md).

**Test.** `a_unit_and_an_age_limit_are_as_last_said_through_new_keys_and_lost_disks`.

**Cost.** None.
