# boarding-13b: a proving of 30 s answered a NOT isolated for good

**Found by** an independent tester of boarding and permits.

**How it showed.** After it had lapsed, a release and a new lockout made the turbine safe with no word.

**Cause.** A proving deleted the turbine's retraction and its person.

**Fix.** Under rules 7 it only suspends the bar, unless the turbine has no platform. [One bar for each turbine](../../design/one-bar-for-each-turbine.md) has the design.

**Tests.** `bars::a_proving_only_suspends_it`, `boarding_cases.new_lockout_ends_a_lapse`.

**Cost.** Each later lockout needs a proving, until the platform has given its word.
