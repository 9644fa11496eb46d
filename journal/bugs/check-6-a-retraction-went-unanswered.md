# check-6: a repeated retraction went unanswered at a change of key

**How it showed.** In the outside check with a register, on seed 306921327, every member got a new key. One repeat of an `isolated: false` was left with no answer after 4.5 s, as its node started itself again (C5, C6, D8).

**Cause.** A repeated retraction's answer waits up to 5 s for its renewal to be ordered. A node that stops gave its calls 3 s, and then hung up on any that had not noticed.

**Fix.** Whatever call is still waiting 2 s after its node began to stop gets 503 `stopping` (`api/listen.rs`). That holds for every wait, and not only this one.

**Test.** `a_repeat_that_waits_for_its_renewal_is_answered_though_its_node_stops`.
