# week-5: an old sheet hides a revoked key

**Found by** an independent tester of a first week's use.

**How it showed.** The founding sheet, passed again as a motion, brought back a revoked key among rows that all looked alike.

**Cause.** The motion was drafted without the register.

**Fix.** It holds only what differs from a live node's register, and the drafter is shown each row that it replaces. The stewards are told that each key in it replaces one. Rules 7 also refuse a person's last ended key.

**Test.** `first_week.the_founding_sheet_is_written_again_after_a_lost_phone`, `an_old_sheet_comes_down_to_the_keys_that_it_would_change`.

**Cost.** Drafted with no node, rows must be whole.
