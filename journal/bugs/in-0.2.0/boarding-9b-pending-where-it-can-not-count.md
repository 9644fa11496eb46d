# boarding-9b: a NOT isolated that could not count was called pending

**Found by** an independent tester of boarding.

**How it showed.** With no key, at another platform that had started in a cut, the command said that it might become final.

**Cause.** A node screened no retraction until it had been live.

**Fix.** It screens by any disk that is not suspect. One that its register speaks against is saved and sent all the same, and answered 503 `sent_unsaved` with the reason. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `unsigned_retraction_is_pending_at_a_node_that_can_not_give_it`.

**Cost.** A turbine or a key that is newer than a restarted node's register gets 503 where it got 202. It still counts.
