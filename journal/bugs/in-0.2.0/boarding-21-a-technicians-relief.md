# boarding-21: a technician sent a crew by a relief

**Found by** an independent tester of boarding and permits.

**How it showed.** Sam dispatched a crew and was made a technician. His relief was final.

**Cause.** A relief asked for the dispatcher's name, and not the role.

**Fix.** Rules 7 ask for both. A token whose dispatch is older than the register can't relieve either.

**Tests.** `authority::a_dispatcher_who_is_made_a_technician_clears_the_crew_but_sends_no_other`, `boarding_cases.technician_sends_a_crew_by_a_relief`.

**Cost.** Such a dispatch is handed over first.
