# third-1 to third-5: one change of the register voided every restore

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fixes of [second-6 and second-8](second-1-what-overtook-a-restore.md) found these, on real processes. A motion on one row, or the revocation of one person, had every other restored row and enrolment refused,
and the lockouts and locks on them (third-1, third-2). And an enrolment that had not expired still undid a revocation (third-4).

**Cause.** One flag stood for the whole register, and only what had expired was held against it.

**Fix.** For its first ten minutes the new fleet keeps the names that it has changed. A restored enrolment or row of one of those is refused, as `expired` or else `not_as_signed`. [third-10](third-10-a-changed-row-voided-a-key.md) narrows that.

**Tests.** The cases `a_motion_on_other_rows_does_not_void_what_is_being_restored`, `a_revocation_of_one_person_does_not_void_the_lock_of_another` and `an_enrolment_that_has_not_expired_does_not_undo_a_revocation_of_the_new_fleet`.

**Cost.** A change of the rules. After the ten minutes, an enrolment that was given a longer expiry is not held against those names.

**Open.** A part of third-3. It and third-5 have [their own entry](third-3-a-stale-dispatch-took-a-crew-off.md).
