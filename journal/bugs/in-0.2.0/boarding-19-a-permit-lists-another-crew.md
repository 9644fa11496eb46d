# boarding-19: a new permit listed someone who had left its crew

**Found by** an independent tester of boarding and permits.

**How it showed.** Ada locked on, and the register moved her to another crew. One node raised `stray_lock` for her and listed her on a permit.

**Cause.** A change of the register makes no new entry for the lockout.

**Fix.** Rules 7 refuse a change that moves someone with a lock on a crewed turbine, or alters who is on a permit. Under rules 6 the node withholds such a permit.

**Tests.** `authority::the_register_does_not_change_who_is_on_a_permit`, `boarding_cases.permit_lists_someone_of_another_crew`.

**Cost.** They take their lock off first.
