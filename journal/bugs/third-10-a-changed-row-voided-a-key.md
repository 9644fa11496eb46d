# third-10: a changed row voided a restored key, or a whole amendment

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fix of [third-1](third-1-one-change-voided-every-restore.md) found it, on real processes. It was new with that fix. Before a late survivor started, the new fleet moved Ann to another crew,
and her restored key and her lock were refused. Or it added one turbine again, and the amendment that had added two was refused, with the lockout of the other.

**Cause.** One name stood for a person's key and their row, and one changed row refused all of an amendment.

**Fix.** Keys are noted apart from rows. An amendment is restored without the rows that the new fleet has changed. It is still refused if nothing is left, or if it removes what has changed.

**Tests.** The cases `a_change_of_anns_crew_does_not_void_her_key_and_her_lock` and `adding_one_turbine_again_does_not_void_the_one_that_came_with_it`, which both failed before.
And the ledger's `an_amendment_is_restored_without_the_rows_that_the_new_fleet_has_changed`.

**Cost.** A change of the rules, and of how a ledger stores those names in a refounded fleet's first ten minutes. The entry of such an amendment lists rows that it did not change.

**Open.** If the new fleet revokes Ann first, her enrolment is rightly refused, and nothing is left by which to check her lock. The ledger would have to keep that key, for restored locks alone. That has not been tried.
`a_person_whom_the_new_fleet_revokes_keeps_her_lock` is marked as expected to fail.
