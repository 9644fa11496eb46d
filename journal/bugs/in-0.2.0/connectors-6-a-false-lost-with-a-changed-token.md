# connectors-6: a NOT isolated was lost when the bridge's token was changed

Found by an independent tester of the clients and connectors.

**How it showed.** A `false` that came between the revocation and the restart was never ordered.

**Cause.** After 2 s any answer, a 401 too, let the bridge acknowledge and keep it in memory.

**Fix.** It is acknowledged only once the node has had it, or it is flushed to a file that the next start retracts from.

**Test.** `connectors_cases.false_while_the_token_is_changed`, and `a_false_that_the_node_did_not_look_at_is_not_with_it`.

**Cost.** A small file under `--notes`.
