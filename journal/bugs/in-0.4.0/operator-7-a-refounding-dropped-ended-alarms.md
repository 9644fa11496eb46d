# operator-7: a refounding dropped each NOT isolated that had ended unacknowledged

**Who found it.** An independent tester of the operator's tools.

**How it showed.** After `refound adopt`, no survivor paged, and `tidewatch alarms` said "No alarms".

**Cause.** Only `alarms.json` had those alarms, and `adopt` left that file behind.

**Fix.** The ledger of rules 9 brings its incidents. `adopt` also copies the lists of alarms, for rules 8 and for decisions that are left out.

**Tests.** `not_isolated_that_has_ended_pages_on_after_a_refounding`, and its like under rules 8.

**Cost.** None.
