# connectors-1: a plant's NOT isolated after a proving was acknowledged and dropped

Found by an independent tester of the clients and connectors.

**How it showed.** A dark platform's turbine was proved dead. Its plant woke, said `false` four times and fell silent. When the platform returned, the turbine stayed safe.

**Cause.** A `false` after a `false` was said once, however long between, unless the bridge's view showed a proving. A dark platform's view does not.

**Fix.** A `false` after 20 s of silence or a gap is ordered. A repeat is kept until an order that was proved current after it shows the bar. See [the design](../../design/what-a-bridge-owes.md).

**Test.** `connectors_cases.false_after_a_proving_in_a_cut`, `false_after_a_proving_while_the_node_is_off`, and `a_repeat_that_no_proof_covers_is_kept_and_ends_a_proving_that_shows_later`.

**Cost.** At a node that is not live, each running turbine proposes a retraction every 40 s. The node lets five wait.
