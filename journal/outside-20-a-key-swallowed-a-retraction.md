# outside-20: an idempotency key refused or swallowed a retraction

**How it showed.** A retraction under a key that had been used for something else was 422, and one with a malformed key 400. Worse, a plant that sent each
`false` under one key had the second answered with the record of the first, `final`, while the turbine stayed safe to board. The refusal was a known issue. Its fixer found the rest, by reading.

**Cause.** A key was looked up before the kind of the request was. But a repeated `false` and a new one look the same.

**Fix.** A retraction is taken anew unless its node is sure that nobody has said `true` since: it is the turbine's platform by the register, it has been live, no word is pending,
and the first is pending or the lockout's word is `false`. The order never refuses one as `repeated`. A key that is in use goes on naming its first decision.

**Test.** `a_retraction_is_taken_whatever_its_key_was_used_for`, with a register and without. The case `repeat_of_a_merged_retraction` shows the repeat that is still known for one.

**Cost.** Otherwise a retry of a retraction is a second entry with another id, and takes back a `true` that came between. With no register, any node can say `true`, so that is always so.

**What is left.** A `false` that is answered as a repeat does not supersede a `true` that has yet to reach the node. Give each new word a new key, or none.

**Open.** The second entry breaks the promise that a repeat gives the same decision (D7), with no fault at all, on the safe side. The outside check's `once` reports it in runs with a register, and is left as strict.
`a_repeat_of_a_retraction_with_its_key_gives_the_same_decision` shows it, and is expected to fail.
