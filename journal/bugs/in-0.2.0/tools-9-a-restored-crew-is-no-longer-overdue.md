# tools-9: a crew that is restored is no longer overdue

Found by an independent tester of the operator's tools.

**How it showed.** C1 is overdue at a dark survivor. Once that has adopted, the alarm is gone. So it is for a lockout with `due_in_s`, however old.

**Cause.** `Work::rule` and `Work::lockout` count `due_in` afresh from the restore, and `Hold::is_like` takes that grant for the same. A dispatch that has
expired becomes a hold, and keeps its date.

**Fix.** Under rules 7 a grant that is restored is due no later than it was at the survivor.

**Case.** `tools_cases.a_crew_that_is_restored_stays_overdue`.
