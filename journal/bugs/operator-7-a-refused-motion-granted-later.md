# operator-7: a motion that was called refused was granted later

**How it showed.** A tester of the operator's tools found it, on real processes with no fault. `motion propose` printed REFUSED for an override, since the holder had sent a crew.
Once that was cleared, the same file freed the turbine. The stewards had signed nothing more.

**Cause.** A node screened a motion like any request, and answered 409 without signing. So the order never spent its approvals.

**Fix.** A motion whose approvals hold, at the node that it names, is proposed whatever the screening says. The order then refuses it for good.

A tester of that fix found that a second `motion propose` in a cut still printed REFUSED, as `already_pending`. The command now waits for the first one's verdict.

**Tests.** The cases `a_motion_that_its_node_refused_is_never_granted` and `a_pending_motion_that_is_proposed_again_is_not_called_refused`.

**Cost.** Such a refusal takes one finality, and in a cut the motion stays pending. A motion that was tried too early, such as `rules`, must be drafted and approved again.
