# paging9-3: a NOT isolated in a cut pages no other node if its people have left

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** A platform that was cut off reported NOT isolated, and paged. Ada took her lock off at her vessel before the cut was over. No other node ever paged. Release 0.4.0 does the same.

**Cause.** The ledger opens an incident for those who are aboard when the report is ordered. Only the platform knows who was aboard while it was pending.

**Fix.** None yet: it is *open*. Each lockout could keep who last left and when, or the report could name those whom its node had aboard. Either changes certified bytes.

**Tests.** `not_isolated_in_a_cut_pages_the_control_room_though_its_people_have_left` is expected to fail.
