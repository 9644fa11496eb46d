# state-2: a deleted alarm stayed at a node with interests when its author compacted

Found by an independent tester of observed state.

**How it showed.** An alarm was deleted with 5,100 other keys. A vessel showed it as live a minute later.

**Cause.** An urgent change is known by the place in its cell, and compaction dropped that cell.

**Fix.** Compaction keeps the last urgent cell of its stream, even if it is empty.

**Test.** The case `state_cases.an_alarm_that_is_deleted_with_many_keys_goes_at_a_vessel_with_interests`.

**Cost.** One empty cell.
