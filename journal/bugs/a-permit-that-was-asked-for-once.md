# The console asked for a permit only once

**Seen.** On a crowded machine, `console.permit_left_open` once waited in vain for its permit. What the sheet said was not kept.

**A cause, by reading.** The sheet asked once. A 503 stayed on it for good, whether the node was not live for a moment or a certificate took over 15 s. So did the withdrawal of a permit when the
page's view had been five seconds old. A crowded machine can bring about each. Pausing two nodes of four gives the same symptom, but that does not prove that the one failure had this cause.

**Fix.** The sheet still says at once that there is no permit, and asks again when the view is current. It does not after a refusal, or a change of the lockout: those need a person's eye.
`proof_wait` would have hidden the reason for as long as it waited.

**Test.** `permit_comes_once_the_node_is_current`, which fails on the page as it was.
