# operator-9: a refounding proposed again a request that had lost

**How it showed.** A tester of the operator's tools found it, on real processes. A crew's dispatch was final and not certified when the quorum was lost. A survivor that had yet to hear of it
took a second dispatch, or a release. The new fleet granted that in its first seconds, with the first crew aboard.

**Cause.** `Node::migrate` was wary only of what had been granted. Whatever was pending it proposed again, to a ledger that lacks the decisions that are left out.

**Fix.** Of pending crew work it repeats only what protects. To ask whether its own ledger would refuse the request is not enough, since only another survivor may know of the crew.
Nor does it repeat a lockout on a turbine that a left-out lockout holds, which it could beat to the new order. `adopt` lists what it drops, and the keys get 409 `left_out`.

**Tests.** `what_is_pending_and_may_have_lost_is_listed_and_not_proposed_again`, and the cases `a_pending_dispatch_does_not_send_a_second_crew` and
`a_pending_release_does_not_free_a_turbine_whose_dispatch_is_left_out`.

**Cost.** Such a request gets no entry, and must be asked for anew. If it had become final elsewhere, it is one more decision to make good by hand.
