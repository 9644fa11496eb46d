# edges-5: a retraction never proposed

**How it showed.** A plant's first word was `false`, or came while an earlier bridge's `true` was pending. Nothing was proposed,
and the turbine was safe to board. The review of d77cf73 found it.

**Cause.** The bridge proposed `false` only if it believed that `true` stood.

**Fix.** Each turn to `false` is proposed, whatever the node knows or the plant says next, and tried until the node has saved it.
See [the design](locks-1-a-retraction-lost-to-a-clock.md).

**Tests.** The cases `first_word_is_no` and `no_after_a_pending_yes`.

**Cost.** One decision for each turbine that is not isolated, at each start of a bridge and each new connection to the broker.
