# paging9-2: an old `close` signed for a later visit

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** Ada had a lock on in an incident that was closed and ended. She was then sighted on the turbine, and left. The new page stopped by itself, in the name of the old signer.

**Cause.** When the visit ended, the ledger's settled incident showed again. It named Ada, so its `close` seemed to cover all that the node knew.

**Fix.** The node keeps the sightings until someone signs for them, and no `close` covers an alarm that has any.

**Tests.** `old_close_does_not_sign_for_a_later_visit_with_no_lock`.

**Cost.** Such an alarm stops at other nodes only once the signer's declaration arrives, and only if the signer was shown the same sightings.
