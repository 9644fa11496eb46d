# week-5: the founding sheet brought back a revoked key

**Found by** an independent tester of an operator's and a crew's first week.

**How it showed.** The stewards passed the old `people.csv` with one more row. A lost phone's key then took its owner's lock off.

**Cause.** A row could carry any key, and the ledger kept only each person's last ended one, for 30 days.

**Fix.** Rules 7 keep the last 4,096 ended keys, in the same map, and refuse a row that has one. An enrolment can still bring one back.

**Tests.** `authority::no_row_brings_back_a_key_however_long_ago_it_ended`, `first_week.the_founding_sheet_is_written_again_after_a_lost_phone`.

**Cost.** About 60 bytes of ledger for each ended key.

**Keys that rules 6 had forgotten.** They never forgot that a key had signed, so rules 7 also refuse a key that has signed and is nobody's now: `upgraded::no_row_brings_back_a_key_that_rules_6_forgot`.
One that never signed has left nothing. Its ledger is that of a fleet in which it is new, but for the order's hash, and a verdict can't read the order, which a voter may lack. `nor_one_that_had_never_signed` is expected to fail.
