# boarding-10: a person's NOT isolated from before the lockout was shown to nobody

**Found by** an independent tester of boarding and permits.

**How it showed.** The lockout was `no_word` with no alarm, and a supervisor's word that named nothing made it safe.

**Cause.** A new lockout took over `reported_by`, but no position to name.

**Fix.** Under rules 7 it takes its own position as its retraction. [One bar for each turbine](../../design/one-bar-for-each-turbine.md) has the design.

**Tests.** `bars::whoever_answers_one_from_before_the_lockout_must_name_it`, `boarding_cases.retraction_that_overtakes_its_lockout_is_shown_to_nobody`.

**Cost.** `retraction` may be the position of a lockout. `tidewatch log --turbine` finds the word itself.
