# second-1 to second-9: what overtook or undid a restore

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester set about the fixes of [keeper-2](keeper-2-a-refounding-changed-the-order-of-keys.md) and [keeper-4](keeper-4-grants-expired-during-a-refounding.md), on real processes. Those marked * were new with them.

| | What happened | Fix |
|---|---|---|
| 1 | A new release, or a second crew, beat a crew that was about to be restored. | While the fleet opens, a node holds back all new work that could displace a crew or a key. |
| 3 | So did a withdrawal that had been too late. | That waits too. |
| 9* | A pending revocation or rival overtook a lockout that waited behind restored rows. | The opening lasts until a node has brought all its own, and nobody has restored anything for 10 s. |
| 2 | A stall of two minutes ended every wait at once. | Waits count only time in which the node is current. A rank is given up only after two minutes with no progress. |
| 6* | A lagging survivor restored a crew's former dispatch, and its true one was refused. | Of two restored dispatches that conflict, the later by date stands. None displaces one that was not restored. Since [third-3](third-3-a-stale-dispatch-took-a-crew-off.md), that holds only on one turbine. |
| 8* | An expired enrolment was restored over a revocation of the new fleet. | No enrolment or row is restored for a name that the new fleet has changed: see [third-1](third-1-one-change-voided-every-restore.md). |
| 4* | After the ten minutes, a lock that had not expired was refused as expired. | What has not expired needs no grace. |

**Cause.** Each survivor brings its part as proposals, which race with each other and with new work.

**Tests.** The cases from `a_new_release_does_not_beat_a_crew_that_is_about_to_be_restored` to `a_stall_of_two_minutes_does_not_put_a_lock_before_the_enrolment_of_its_key`, and the last four of the ledger's `restoring.rs`.

**Cost.** A change of the rules. After a refounding, a dispatch, a release and the like wait 10 s or more on their node's disk, and two minutes of a running fleet at most, so one may expire. A restored dispatch can end with no entry of its own, when a later one takes its place.

**Open.** A handover is not restored, so a relief by its new dispatcher is refused (second-5). Nor is a stewards' motion, so a lockout on a turbine that one had added is refused (second-7). `adopt` lists both.
The cases `a_relief_that_follows_a_handover_outlives_a_refounding` and the next are marked as expected to fail. Neither fix was tried: a handover gives the right to release, and a liar could have one restored that was never granted. A motion's approvals hold only for the old fleet.

**A design that would retire all this.** The draft would carry a survivor's final entries beyond the checkpoint, and the new genesis would apply them in their order. The stewards would approve that tail, and `adopt` would refuse one that differs from its own order or is shorter.
Clears, releases, handovers and motions would then stand too, which ends tools-9, second-5 and second-7, and the grace and the ranks could go. But no certificate covers the tail, so a lying drafter could add a release that was signed and never granted, and only a survivor that had
got as far could tell. A survivor that is dark for days and knows more could not ask for a new draft, so the present way would still be needed for its lockouts and locks. It has not been built.
