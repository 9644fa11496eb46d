# yard-9: setting the time voids a pending NOT isolated

**Found by** an independent tester of the operator's tools.

**The promise.** When the time is set, a NOT isolated stands, pending or not.

**How it showed.** In a fleet that was an hour fast, Ann said NOT isolated at a cut-off node, of a turbine where another crew was. Her key was then revoked, and the time set. It was refused as `bad_signature`, which raised `unheeded`, and the turbine was safe to board. With no setting it is granted.

**Cause.** `EndedKeys::redate` moves the key's end back, but her signature keeps its date, so she seems to have signed after the end.

**Fix.** A signed retraction names the last setting of the time. One that does not is never taken for later than its key's end. So an ended key counts on any turbine at a node that has been cut off since before the setting.

**Test.** `kept_through_refounding.pending_retraction_by_a_revoked_key_when_the_time_is_set`.
